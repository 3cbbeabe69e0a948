"""A plug-in whose coarse solver costs half of its fine one, and which is not split."""

from support.harness import assert_within_bounds, parse_node_indexes
from support.scenarios import HEARTBEAT_OPTIONS, kill_nodes

TOLERANCE = 1e-3
JOB = {
    "steps": 6400,
    "slices": 64,
    "tolerance": TOLERANCE,
    "splitting": False,
    "model": {"name": "plume", "grid": [24, 24, 2], "dt_s": 500},
    "cost": {"mode": "sleep", "step_cost_us": 1000},
}


def test_default_method_survives_a_lost_node_with_the_bits_of_one_process(
    start_cluster, make_job, tmp_path
):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    job = make_job(**JOB)
    expected = cluster.read_json("run", "--in-process", job)["slices"]
    run_id = cluster.submit(job)
    cluster.wait_for_slices(run_id, 4)
    kill_nodes(cluster, *parse_node_indexes(cluster.list_slices(run_id)[-1]["holders"][:1]))
    events = cluster.get_accepted_events(run_id)
    assert [(event["sha256"], event["error_bound"]) for event in events] == [
        (entry["sha256"], entry["error_bound"]) for entry in expected
    ]
    status = cluster.read_json("wait", run_id)
    assert status["scheme"]["method"] == "secant"
    assert status["error_bound"] > 0
    assert_within_bounds(cluster, job, run_id, tmp_path, TOLERANCE)
