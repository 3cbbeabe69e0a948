"""Nodes whose disks are too small for the states of one run."""

from support.faults import fill_disk, mount_small_disks
from support.harness import wait_until

# Its state, of the default grid, has 16 MB.
LARGE_JOB = {"steps": 2, "slices": 1, "tolerance": 0, "model": {}}


def test_job_that_fits_no_node_is_refused(start_cluster, make_job):
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250)
    mount_small_disks(cluster, 0, 1, 2, size_mib=185)
    response = cluster.post_job(LARGE_JOB)
    assert response.status == 429
    assert "disk space for 4 states" in str(response.body)
    cluster.make_client(0).complete_run(make_job())


def test_run_without_space_blocks_no_other_run(start_cluster, make_job):
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250)
    mount_small_disks(cluster, 0, 1, 2, size_mib=300)
    cost = {"step_cost_us": 60_000_000, "mode": "sleep"}
    run_id = cluster.submit(make_job(**LARGE_JOB, cost=cost))
    for index in range(3):
        fill_disk(cluster, index, free_mib=64 + 20)
    wait_until(lambda: "disk space" in cluster.get_status(run_id).get("stall_cause", ""))
    nodes = cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]
    assert not any(node["disk_full"] for node in nodes)
    cluster.run("delete", run_id)
    cluster.make_client(0).complete_run(make_job())
