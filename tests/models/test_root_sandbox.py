"""A sandbox that root starts. The canary device exists only in the test's mount namespace."""

import os
import subprocess
from pathlib import Path

import pytest
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import BINARY_DIRECTORY, Client
from support.isolation import ISOLATED_ENVIRONMENT, requires_namespaces
from support.model_builders import declare_files

CREATE_CANARY = "mount -t tmpfs canary $0 && mknod -m 666 $0/null c 1 3"
CREATE_CANARY += " && mount --bind $0/null /dev/null && stat -c %d:%i /dev/null > $0.id"
# The script changes nothing unless it has found the canary.
PROBE_SCRIPT = """
read canary_id < canary.id
for path in /dev/null /proc/self/fd/0; do
  [ "$(stat -L -c %d:%i $path)" = $canary_id ] || exit 1
  chmod 600 $path
done
echo text > /dev/null || exit 1
for path in /proc/[!0-9]*; do
  [ -L $path ] || grep " $path " /proc/mounts | tail -n 1 | grep -q ' ro,' || exit 1
done
echo solver > /proc/self/comm || exit 1
unshare --user --map-root-user --mount mount -t tmpfs scratch /tmp && exit 1
"""


@requires_namespaces
def test_model_cannot_change_devices_or_kernel_files(tmp_path: Path) -> None:
    (directory := tmp_path / "counter/canary").mkdir(parents=True)
    command = ["unshare", "--mount", "sh", "-c"]
    if os.geteuid() != 0 or subprocess.call([*command, CREATE_CANARY, directory]) != 0:
        pytest.skip("only root, with its own mount namespace, can create the canary device")
    job_path = write_counter_job(
        tmp_path / "job.toml", script=COUNTER_SCRIPT.replace("\n", PROBE_SCRIPT, 1), slices=1
    )
    programs = ["stat", "chmod", "grep", "tail", "unshare", "mount"]
    declare_files(directory.parent, "command", programs=programs, exclude=["canary"])
    script = f'{CREATE_CANARY} && "$@" >&2 && stat -c %a /dev/null'
    serial = [BINARY_DIRECTORY / "parareal", "serial", job_path, "--output", tmp_path / "result"]
    environment = os.environ | ISOLATED_ENVIRONMENT
    output = subprocess.check_output([*command, script, directory, *serial], env=environment)
    assert output == b"666\n"


@requires_namespaces
@pytest.mark.skipif(os.geteuid() != 0, reason="only root owns the files of /proc")
def test_model_sees_no_file_that_only_root_may_read(tmp_path: Path) -> None:
    """The model only lists modes."""
    search = "find /proc/[!0-9]* -path /proc/sys/net -prune -o -perm -u+r ! -perm -o+r -print"
    script = COUNTER_SCRIPT.replace("echo $sum > sum_", f"{search} > sum_")
    job_path = write_counter_job(tmp_path / "job.toml", script=script, slices=1)
    declare_files(tmp_path / "counter", "command", programs=["find"])
    client = Client(environment=ISOLATED_ENVIRONMENT)
    client.run("serial", job_path, "--output", tmp_path / "result")
    assert (tmp_path / "result/slice_00000/outputs/sum_1.txt").read_text() == ""
