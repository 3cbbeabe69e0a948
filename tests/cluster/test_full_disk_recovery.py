"""Nodes whose disks are too small for the states of one run."""

from support.faults import mount_small_disks
from support.harness import wait_until


def test_deleting_the_run_that_filled_the_nodes_frees_them(start_cluster, make_job):
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250)
    mount_small_disks(cluster, 0, 1, 2, size_mib=185)

    def count_full_nodes():
        nodes = cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]
        return sum(node["disk_full"] for node in nodes)

    # Each node has space for under four states of the default grid.
    cost = {"step_cost_us": 60_000_000, "mode": "sleep"}
    run_id = cluster.submit(make_job(steps=2, slices=1, tolerance=0, model={}, cost=cost))
    wait_until(lambda: count_full_nodes() >= 2)
    cluster.run("delete", run_id)
    wait_until(lambda: count_full_nodes() == 0)
    cluster.make_client(0).complete_run(make_job())
