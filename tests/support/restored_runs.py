"""A run that is restored with fewer slices than its original has begun to deliver."""

from support import faults
from support.harness import wait_until, write_job
from support.stores import PACED_JOB


def cancel_restored_run(cluster, bucket, directory, read_slice_count):
    """Returns the run's ID and the slice count of its backup.

    The original stops once `read_slice_count` returns more, and the bucket's faults then end.
    """
    run_id = cluster.submit(write_job(directory / "job.toml", **PACED_JOB, deliver_to="archive"))
    cluster.wait_for_slices(run_id, 2)
    saved_count = cluster.read_json("hold", run_id)["accepted_count"]
    cluster.stop_nodes()
    backups = [faults.snapshot_disk(cluster, index) for index in range(3)]
    cluster.start_nodes()
    cluster.run("release", run_id)
    cluster.wait_for_slices(run_id, saved_count + 5)
    wait_until(lambda: read_slice_count() >= saved_count + 5)
    cluster.stop_nodes()
    bucket.intercept_request = lambda _: None
    for index, backup in enumerate(backups):
        faults.restore_disk(cluster, index, backup)
    cluster.recover()
    cluster.start_nodes()
    cluster.run("cancel", run_id)
    return run_id, saved_count
