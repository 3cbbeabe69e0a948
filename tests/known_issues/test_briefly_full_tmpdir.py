"""A file system that is full only between two polls."""

import subprocess
from pathlib import Path

import pytest
from support.faults import enter_mount_namespace
from support.harness import Client
from support.scenarios import assert_promise, known_issue
from support.shell_models import write_job

# In the launch to step 8, the filler stands for another process. Like gfortran's programs, this one
# ignores the failed write.
MODEL_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  static char values[8192];
  const int output = creat("field.bin", 0644), filler = creat("filler", 0644);
  struct statvfs status;
  statvfs(".", &status);
  unlink("filler");
  if (atoi(arguments[1]) == 8) posix_fallocate(filler, 0, (status.f_bavail - 1) * status.f_frsize);
  write(output, values, sizeof(values));
  close(filler);
  return write(creat("restart.txt", 0644), arguments[1], 1) != 1;
}
"""


@known_issue("wrong-143", is_race=True)
def test_output_is_whole_or_the_launch_fails(
    tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    enter_mount_namespace()
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512k", "tmpfs", mount_point], check=True)
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", mount_point], check=True))
    job_path = write_job(tmp_path, "./model $2", {}, state=["restart.txt", "field.bin"])
    command = ["cc", "-w", "-xc", "-", "-o", str(tmp_path / "model/model")]
    subprocess.run(command, input=MODEL_SOURCE, text=True, check=True)
    client = Client(None, {"TMPDIR": str(mount_point)})
    for _ in range(3):
        process = client.run("serial", job_path, "--raw", tmp_path / "result", exit_code=None)
        if process.returncode != 0:
            assert "was full" in process.stderr
            continue
        size_bytes = (tmp_path / "result/slice_00003/state/field.bin").stat().st_size
        assert_promise(size_bytes == 8192, f"field.bin has {size_bytes=}; expected 8192")
