"""Recoveries that are interrupted, or that merge a retry without its source."""

import shutil

from support import faults
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    TINY_JOB,
    complete_on_node,
    submit_to_node,
)


def test_retry_after_a_merge_has_the_job_of_its_source(start_cluster, tmp_path):
    cluster = start_cluster(2)

    def submit_and_cancel(seed):
        model = TINY_JOB["model"] | {"seed": seed}
        run_id = submit_to_node(cluster, 0, SLEEPING_JOB | {"model": model})
        cluster.run("cancel", run_id)
        return run_id

    cluster.stop_nodes()
    backup_directories = [faults.snapshot_disk(cluster, index) for index in range(2)]
    cluster.start_nodes()
    run_id = submit_and_cancel(seed=1)
    cluster.run("retry", run_id)
    cluster.run("delete", run_id)
    cluster.stop_nodes()
    for index, backup_directory in enumerate(backup_directories):
        shutil.copytree(cluster.get_data_directory(index), tmp_path / f"replaced-{index}")
        (backup_directory / "needs_recovery").touch()
        faults.restore_disk(cluster, index, backup_directory)
    cluster.recover()
    cluster.start_nodes()
    assert submit_and_cancel(seed=2) == run_id
    cluster.stop_nodes()
    cluster.recover("--merge", *tmp_path.glob("replaced-*"))
    cluster.start_nodes()
    retry_ids = cluster.run("retry", run_id, exit_code=None).stdout.split()
    digests = {cluster.read_json("status", i)["problem_sha256"] for i in [run_id, *retry_ids]}
    assert len(digests) == 1, digests


def test_repeated_recovery_keeps_every_record(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, ["first", "second", "third", "first", "first"])
    cluster.run("cluster", "drain", "node-3", "node-4")
    run_ids = [complete_on_node(cluster, 0, request_id=f"run-{index}") for index in range(12)]
    for run_id in run_ids:
        assert set(cluster.get_status(run_id)["record_holders"]) == {"node-0", "node-1", "node-2"}
    cluster.run("cluster", "resume", "node-3", "node-4")
    cluster.stop_nodes()
    for index in (1, 2):
        faults.wipe_disk(cluster, index)
    faults.mount_tmpfs(cluster, cluster.get_node_directory(1) / "mount", "size=200m")
    cluster.configure_node(1, data_directory="mount/data")
    cluster.get_data_directory(1).mkdir()
    assert not cluster.recover("--dry-run")["lost_runs"]
    filler_path = faults.fill_disk(cluster, 1, free_mib=0)
    process = cluster.run("cluster", "recover", "--directory", cluster.directory, exit_code=None)
    assert process.returncode != 0
    filler_path.unlink()
    lost_runs = cluster.recover()["lost_runs"]
    assert not lost_runs, lost_runs
    cluster.start_nodes()
    cluster.run("wait", *run_ids)
