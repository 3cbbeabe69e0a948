"""The programs that a model's files select cannot change the machine while it is bundled."""

import ctypes
import select
import socket
from pathlib import Path

import pytest
from support.harness import Client
from support.model_builders import compile_slab_plugin, write_script

CONNECT = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])"
CREATE_RULESET_CALL_NUMBER = 444


@pytest.mark.skipif(
    ctypes.CDLL(None).syscall(CREATE_RULESET_CALL_NUMBER, None, 0, 1) < 3,
    reason="this kernel lacks version 3 of Landlock",
)
def test_interpreter_of_a_script_is_confined(client: Client, tmp_path: Path) -> None:
    (kept_path := tmp_path / "kept").write_text("text")
    kept_mode = kept_path.stat().st_mode
    # Like the wrapper of a version manager, it needs /dev/null and a temporary file.
    write_script(
        tmp_path / "bin/python3",
        f"""echo > /dev/null && echo > "$TMPDIR/file" || exit 1
cd {tmp_path}
touch canary; truncate -s 0 kept; chmod 400 kept; rm -f kept
/usr/bin/python3 -c '{CONNECT}' listener
exec /usr/bin/python3 "$@"
""",
    )
    compile_slab_plugin(directory := tmp_path / "model")
    (script_path := directory / "unused.py").write_text(f"#!{tmp_path}/bin/python3\n")
    script_path.chmod(0o755)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(tmp_path / "listener"))
        listener.listen()
        client.run("model", "bundle", directory, "--output", tmp_path / "blobs")
        assert not select.select([listener], [], [], 0)[0]
    assert not (tmp_path / "canary").exists()
    assert (kept_path.read_text(), kept_path.stat().st_mode) == ("text", kept_mode)
