"""A sandbox whose set-up is interrupted leaves no process."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from support.harness import Client, is_process_running, wait_until, write_job
from support.isolation import ISOLATED_ENVIRONMENT, requires_namespaces
from support.model_builders import SLAB_JOB, compile_slab_plugin, list_descendant_ids, write_script
from support.scenarios import start_command


@requires_namespaces
@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_signal_to_bubblewrap_leaves_no_waiting_child(tmp_path: Path, signal_number: int) -> None:
    """The kernel sends SIGHUP to a suspended sandbox whose node dies."""
    os.mkfifo(fifo_path := tmp_path / "fifo")
    # The options stop the first call after it has created the child, which waits for it.
    program = shutil.which("bwrap")
    write_script(
        tmp_path / "bin/bwrap",
        f"""[ -s {tmp_path}/id ] && exec {program} "$@"
echo $$ > {tmp_path}/id
exec /bin/bash -c 'exec "$@" 20<>{fifo_path} 21>/dev/null' - \\
  {program} --userns-block-fd 20 --info-fd 21 "$@"
""",
    )
    compile_slab_plugin(tmp_path)
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB | {"model": {"source": "slab.so"}})
    search_path = f"{tmp_path}/bin:{os.environ['PATH']}"
    client = Client(environment=ISOLATED_ENVIRONMENT | {"PATH": search_path})
    with start_command(client, "serial", job_path, "--raw", tmp_path / "raw"):
        id_path = tmp_path / "id"
        parent_id = int(wait_until(lambda: id_path.exists() and id_path.read_text()))
        (child_id,) = wait_until(lambda: list_descendant_ids(parent_id))
        try:
            mask = Path(f"/proc/{parent_id}/status").read_text().split("SigBlk:")[1].split()[0]
            os.kill(parent_id, signal_number)
            if signal_number == signal.SIGHUP:
                assert int(mask, 16) & 1 << signal.SIGHUP - 1
                os.kill(parent_id, signal.SIGKILL)
            wait_until(lambda: not is_process_running(child_id), timeout_s=20)
        finally:
            if is_process_running(child_id):
                os.kill(child_id, signal.SIGKILL)
