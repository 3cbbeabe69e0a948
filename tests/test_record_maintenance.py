"""Records expire, become idle and report stalls despite wrong clocks, outages and full disks."""

from faults import fill_disk, make_clock_environment, mount_small_disks
from harness import wait_until
from known_issues.support import submit_to_node
from model_builders import SLAB_JOB, compile_slab_plugin

DAY_S = 86400
HEARTBEAT_OPTIONS = ("--heartbeat-interval-ms", 250)
SHORT_JOB = {"steps": 2, "slices": 1, "splitting": False, "model": {"grid": [6, 4, 1]}}


def start_skewed_cluster(start_cluster, clock_offset_s):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    cluster.kill_node(2)
    cluster.start_node(2, make_clock_environment(cluster, clock_offset_s))
    cluster.wait_until_connected()
    return cluster


def submit_runs(cluster, retention_days):
    """Each of three nodes is the first holder of some of the runs."""
    job = SHORT_JOB | {"retention_days": retention_days}
    return [submit_to_node(cluster, 0, job, f"run-{index}") for index in range(16)]


def wait_until_idle(cluster):
    def is_idle(node_index):
        status, body = cluster.send_request(node_index, "GET", "/metrics")
        return status == 200 and b"\nparareal_active_records 0\n" in body

    wait_until(lambda: all(map(is_idle, range(len(cluster.nodes)))))


def test_slow_clock_of_first_holder_postpones_no_expiry(start_cluster):
    cluster = start_skewed_cluster(start_cluster, -DAY_S)
    paths = [f"/v1/runs/{run_id}" for run_id in submit_runs(cluster, retention_days=5 / DAY_S)]
    wait_until(lambda: all(cluster.send_request(0, "GET", path).status == 404 for path in paths))


def test_fast_clock_of_first_holder_keeps_no_record_active(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_ids = submit_runs(cluster, retention_days=1)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")
    cluster.kill_node(2)
    cluster.start_node(2, make_clock_environment(cluster, 2 * DAY_S))
    cluster.wait_until_connected()
    wait_until_idle(cluster)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")


def test_queued_run_with_full_holders_has_stall_cause(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    fine_body = f"""while (first_step_index == 6 && access("{tmp_path}/resumed", F_OK))
          usleep(10000);
        state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body)
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS, environment=model_environment)
    mount_small_disks(cluster, 2, 3, 4)
    predecessor_id = cluster.submit(make_job(**SLAB_JOB))
    run_id = cluster.submit(make_job(**SLAB_JOB, continue_from=predecessor_id))
    filler_paths = [fill_disk(cluster, index) for index in (2, 3, 4)]

    def count_full_nodes():
        nodes = cluster.send_request(0, "GET", "/v1/cluster").body["nodes"]
        return sum(bool(node.get("disk_full")) for node in nodes)

    wait_until(lambda: count_full_nodes() == 3)
    # A solve that has begun on a full node would leave the predecessor's final state there.
    for index in (2, 3, 4):
        cluster.kill_node(index)
    cluster.start_nodes()
    (tmp_path / "resumed").touch()
    cluster.wait_for_state(predecessor_id, "complete")
    wait_until(
        lambda: (
            "node-2, node-3, node-4 are full" in cluster.get_status(run_id).get("stall_cause", "")
        )
    )
    for path in filler_paths:
        path.unlink()
    cluster.wait_for_state(run_id, "complete")
