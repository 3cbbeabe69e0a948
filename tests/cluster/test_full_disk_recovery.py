"""Nodes whose disks are too small for the states of one run."""

from support.faults import fill_disk, mount_small_disks
from support.harness import wait_until
from support.run_records import restart_with_keys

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
    cluster = start_cluster(3, "--solve-slots", 0, "--heartbeat-interval-ms", 250)
    mount_small_disks(cluster, 0, 1, 2, size_mib=300)
    # Without slots, no node writes a state while its disk is being filled.
    large_id = cluster.submit(make_job(**LARGE_JOB))
    small_id = cluster.submit(make_job())
    filler_paths = [fill_disk(cluster, index, free_mib=64 + 20) for index in range(3)]
    restart_with_keys(cluster, solve_slots=2)
    cluster.wait_for_state(small_id, "complete")
    wait_until(lambda: "disk space" in cluster.get_status(large_id).get("stall_cause", ""))
    nodes = cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]
    assert not any(node["disk_full"] for node in nodes)
    for path in filler_paths:
        path.unlink()
    cluster.wait_for_state(large_id, "complete")
