"""`cluster recover` while its temporary directory is nearly full."""

import os
import shutil
import subprocess

import pytest
from support import faults


@pytest.fixture
def ext4_directory(tmp_path):
    """Unlike tmpfs, ext4 accepts a small write after it has refused a large one."""
    faults.enter_mount_namespace()
    image_path, mount_point = tmp_path / "disk.img", tmp_path / "disk"
    mount_point.mkdir()
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-m0", "-b4096", image_path, "32M"], check=True)
    if subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=False).returncode:
        pytest.skip("the host has no loop device")
    yield mount_point
    subprocess.run(["umount", "--lazy", mount_point], check=True)


def test_short_copy_of_the_metadata_loses_no_run(start_cluster, make_job, ext4_directory):
    cluster = start_cluster(3)
    run_ids = [cluster.complete_run(make_job(steps=8 + index, slices=1)) for index in range(3)]
    for index in range(3):
        cluster.kill_node(index)
    cluster.stop_nodes()
    cluster.environment = {"TMPDIR": ext4_directory}
    for free_kib in range(120, 320, 12):
        with (ext4_directory / "filler").open("wb") as file:
            os.fsync(file.fileno())
            size_bytes = shutil.disk_usage(ext4_directory).free - (free_kib << 10)
            os.posix_fallocate(file.fileno(), 0, size_bytes)
        process = cluster.run(
            "cluster", "recover", "--directory", cluster.directory, exit_code=None
        )
        if process.returncode == 0:
            break
    cluster.environment = {}
    cluster.recover()
    cluster.start_nodes()
    assert [cluster.read_json("status", run_id)["state"] for run_id in run_ids] == ["complete"] * 3
