"""The runs, data sets and directories that `cluster recover` leaves."""

import collections
import shutil
import tarfile

from support import faults
from support.harness import REPOSITORY, Cluster, poll_until, wait_until
from support.run_records import restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, submit_to_node


def test_reopened_runs_return_to_the_queue(start_cluster, tmp_path):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, max_started_runs=1)
    run_ids = [submit_to_node(cluster, 0, SLEEPING_JOB, f"run-{index}") for index in range(6)]

    def count_states():
        return collections.Counter(cluster.get_status(run_id).get("state") for run_id in run_ids)

    wait_until(lambda: count_states()["queued"] >= 4)
    cluster.stop_nodes()
    retired_directories = [
        shutil.move(cluster.get_data_directory(index), tmp_path / f"retired-{index}")
        for index in (1, 2)
    ]
    cluster.start_nodes()
    wait_until(lambda: count_states()["failed"] == len(run_ids))
    cluster.stop_nodes()
    cluster.recover("--merge", *retired_directories)
    cluster.start_nodes()
    wait_until(lambda: count_states()["running"] > 0)
    assert not poll_until(lambda: count_states()["running"] > 2, 2), count_states()


def test_refused_backup_is_not_migrated(start_cluster, tmp_path):
    with tarfile.open(REPOSITORY / "tests/upgrade/releases/0.4.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    cluster = start_cluster(1)
    cluster.stop_nodes()
    faults.restore_disk(cluster, 0, Cluster(tmp_path / "cluster").get_data_directory(0))
    (cluster.get_data_directory(0) / "needs_recovery").touch()

    def read_format_version():
        header = (cluster.get_data_directory(0) / "metadata.sqlite").read_bytes()
        return int.from_bytes(header[60:64], "big")  # SQLite's user_version.

    stored_version = read_format_version()
    assert cluster.start_node(0).wait(60) != 0
    assert "needs_recovery" in cluster.read_log(0)
    assert read_format_version() == stored_version, read_format_version()
