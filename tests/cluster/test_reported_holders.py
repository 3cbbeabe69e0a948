"""A slice's `holders` names only nodes that have a copy."""

from support import faults
from support.harness import wait_until


def test_holders_omits_node_that_returned_with_old_disk(start_cluster, make_job):
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250)
    cluster.kill_node(2)
    snapshot_directory = faults.snapshot_disk(cluster, 2)
    cluster.start_nodes()
    run_id = cluster.complete_run(make_job(steps=40, slices=20, tolerance=0))

    def list_reports():
        events = cluster.get_accepted_events(run_id)
        return [
            (event["holders"], faults.find_copies(cluster, event["sha256"])) for event in events
        ]

    cluster.kill_node(2)
    wait_until(lambda: all({0, 1} <= set(indexes) for _, indexes in list_reports()))
    faults.restore_disk(cluster, 2, snapshot_directory)
    cluster.start_nodes()
    wait_until(
        lambda: all("node-2" not in names or 2 in indexes for names, indexes in list_reports()),
        timeout_s=30,
    )
