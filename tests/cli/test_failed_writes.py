"""A failed write of one result of `run` affects no other result."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from support.faults import MIB, enter_mount_namespace
from support.harness import SLOW_JOB, wait_until

DISK_SIZE_BYTES = 2 * MIB


@pytest.fixture
def small_disk(tmp_path):
    enter_mount_namespace()
    mount_point = tmp_path / "results"
    mount_point.mkdir()
    options = ["-t", "tmpfs", "-o", f"size={DISK_SIZE_BYTES}"]
    subprocess.run(["mount", *options, "tmpfs", mount_point], check=True)
    yield mount_point
    subprocess.run(["umount", "--lazy", mount_point], check=True)


def list_open_files(pid, directory):
    paths = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            paths.append(link.readlink())
    return [path for path in paths if path.is_relative_to(directory)]


@pytest.mark.parametrize("mode_options", [[], ["--in-process"]], ids=["cluster", "in-process"])
@pytest.mark.parametrize(("option", "suffix"), [("--output", ".nc"), ("--raw", "")])
def test_failed_stat_affects_no_other_result(
    cluster, make_job, tmp_path, mode_options, option, suffix
):
    blocked_path = tmp_path / f"blocked{suffix}"
    blocked_path.symlink_to(blocked_path)  # stat fails with ELOOP, also for root.
    jobs = [make_job(name="blocked", steps=16), make_job(name="other")]
    process = cluster.run("run", *jobs, *mode_options, option, tmp_path, exit_code=2)
    assert str(blocked_path) in process.stderr
    assert f"written to {tmp_path}/other{suffix}" in process.stdout


@pytest.mark.parametrize("option", ["--output", "--raw"])
@pytest.mark.parametrize("free_bytes", [0, 4096, 8192, 24576, MIB, None], ids=str)
def test_failed_write_releases_blocks_and_descriptors(
    cluster, make_job, small_disk, option, free_bytes
):
    """With free_bytes=None, only the last block is refused, after which HDF5 cannot close."""
    job_path = make_job(name="large", steps=64, slices=32, model={"grid": [32, 24, 6]})
    is_flush_refused = free_bytes is None
    if is_flush_refused:
        cluster.run("run", job_path, option, small_disk / "sample")
        free_bytes = shutil.disk_usage(small_disk).used - os.statvfs(small_disk).f_bsize
        shutil.rmtree(small_disk / "sample")
    (small_disk / "filler").write_bytes(bytes(DISK_SIZE_BYTES - free_bytes))
    jobs = [make_job(name="long", **SLOW_JOB), job_path]
    with cluster.start("run", *jobs, option, small_disk) as process:
        long_run_id = next(line for line in process.stderr if "submitted long" in line).split()[-1]
        try:
            assert any("No space left" in line for line in process.stderr)
            wait_until(lambda: shutil.disk_usage(small_disk).free == free_bytes, timeout_s=5)
            if not is_flush_refused:
                wait_until(lambda: not list_open_files(process.pid, small_disk), timeout_s=5)
            assert process.poll() is None
        finally:
            process.kill()
            cluster.run("cancel", long_run_id)
