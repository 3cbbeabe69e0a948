"""Accuracy, determinism and ordering of a cluster's results."""

import pytest
from support.harness import (
    TEST_MODEL_ENVIRONMENT,
    assert_within_bounds,
    compute_digests,
    parametrize_splitting,
)

GRID = [16, 12, 6]


@pytest.mark.parametrize(
    "scheme",
    [
        {"method": "multilevel"},
        {"method": "reduced-chain"},
        {"method": "secant", "segment_slices": 2},
        {"method": "single-sweep", "max_work_ratio": 3, "window": 6},
    ],
    ids=lambda scheme: scheme["method"],
)
@pytest.mark.parametrize("tolerance", [1e-2, 1e-5])
@parametrize_splitting
def test_true_error_is_within_bound_and_bound_within_tolerance(
    cluster, make_job, tmp_path, scheme, tolerance
):
    model = {"grid": GRID, "weather": True, "seed": 3}
    job = make_job(steps=6001, slices=23, tolerance=tolerance, scheme=scheme, model=model)
    assert_within_bounds(cluster, job, cluster.complete_run(job), tmp_path, tolerance)


@parametrize_splitting
def test_zero_tolerance_equals_serial_at_one_fine_solve_per_slice(cluster, make_job, tmp_path):
    job = make_job(tolerance=0)
    submitted = cluster.read_json("submit", job)
    assert "serial" in " ".join(submitted["warnings"])
    status = cluster.read_json("wait", submitted["run_id"])
    assert (status["work_ratio"], status["error_bound"]) == (1, 0)
    cluster.run("fetch", status["run_id"], "--raw", tmp_path / "cluster")
    cluster.run("serial", job, "--raw", tmp_path / "serial")
    assert compute_digests(tmp_path / "cluster") == compute_digests(tmp_path / "serial")


@pytest.mark.parametrize("node_count", [2, 5, 32])
def test_result_equals_in_process_executor_on_any_node_count(start_cluster, make_job, node_count):
    cluster = start_cluster(node_count)
    for keys in ({"schedule": "throughput"}, {"schedule": "latency"}, {"splitting": True}):
        job = make_job(slices=20, **keys)
        expected = cluster.read_json("run", "--in-process", job)["slices"]
        events = cluster.get_accepted_events(cluster.submit(job))
        assert [(event["sha256"], event["error_bound"]) for event in events] == [
            (entry["sha256"], entry["error_bound"]) for entry in expected
        ]


@parametrize_splitting
def test_name_priority_owner_and_cost_do_not_change_result(cluster, make_job):
    cost = {"step_cost_us": 20, "mode": "spin"}
    jobs = [make_job(), make_job(name="other", priority="urgent", owner="someone", cost=cost)]
    first, second = (
        [event["sha256"] for event in cluster.get_accepted_events(status["run_id"])]
        for status in cluster.read_json_lines("submit", *jobs)
    )
    assert first == second


@parametrize_splitting
def test_slices_are_reported_in_order_with_two_holders(cluster, make_job):
    events = cluster.get_accepted_events(cluster.submit(make_job(slices=40)))
    assert [event["slice_index"] for event in events] == list(range(40))
    names = {node["name"] for node in cluster.nodes}
    assert all(len(names & set(event["holders"])) >= 2 for event in events)


@parametrize_splitting
def test_early_slices_are_saved_while_later_ones_iterate(cluster, make_job):
    """A lock-step iteration would save every slice at the end."""
    run_id = cluster.submit(make_job(slices=200, cost={"step_cost_us": 20000, "mode": "sleep"}))
    with cluster.start("watch", run_id) as watch:
        assert '"accepted"' in watch.stdout.readline()
        status = cluster.read_json("cancel", run_id)
        watch.communicate()
    assert status["state"] == "cancelled"
    assert 0 < status["accepted_count"] < 100


@pytest.mark.parametrize("behavior", ["wrong", "noise", "error", "absent"])
@parametrize_splitting
def test_bad_coarse_solver_never_gives_wrong_result(start_cluster, make_job, tmp_path, behavior):
    cluster = start_cluster(3, environment=TEST_MODEL_ENVIRONMENT)
    job = make_job(model={"name": "test-ring", "coarse_behavior": behavior})
    assert_within_bounds(cluster, job, cluster.complete_run(job), tmp_path, 1e-3)


@parametrize_splitting
def test_undeclared_divergence_of_the_coarse_solver_fails_the_run(start_cluster, make_job):
    cluster = start_cluster(3, environment=TEST_MODEL_ENVIRONMENT)
    run_id = cluster.submit(make_job(model={"name": "test-ring", "coarse_behavior": "nan"}))
    message = cluster.wait_for_state(run_id, "failed")["error"]["message"]
    assert "advance_coarse of model test-ring gave a non-finite value" in message
    assert "PARAREAL_REJECTED" in message


@parametrize_splitting
def test_model_error_fails_run_explicitly(start_cluster, make_job, tmp_path):
    cluster = start_cluster(3, environment=TEST_MODEL_ENVIRONMENT)
    job = make_job(model={"name": "test-ring", "failure_step": 2100})
    run_id = cluster.submit(job)
    assert cluster.read_json("wait", run_id, exit_code=1)["state"] == "failed"
    assert cluster.read_json("status", run_id)["error"]["code"] == "model_failure"
    *events, outcome = cluster.read_json_lines("watch", run_id, exit_code=1)
    assert outcome["event"] == "failed"
    assert len(events) <= 8
    cluster.run("fetch", run_id, "--raw", tmp_path / "result", exit_code=1)
    assert not (tmp_path / "result").exists()
    cluster.run("serial", job, "--raw", tmp_path / "result", exit_code=1)
    assert [path.name for path in (tmp_path / "result").iterdir()] == ["partial"]
    names = sorted(path.name for path in (tmp_path / "result/partial").iterdir())
    assert names == ["PARTIAL", *(f"slice_{index:05}.f64" for index in range(8))]
    cluster.run("run", job, exit_code=1)
    cluster.run("run", "--in-process", job, exit_code=1)
