"""Real nodes that lack memory or hang, and a run that no node can advance."""

import resource

import parareal
import pytest
from support.harness import (
    BINARY_DIRECTORY,
    BUILD_DIRECTORY,
    SLOW_JOB,
    TIMEOUT_S,
    assert_within_bounds,
    parametrize_splitting,
    wait_until,
)
from support.isolation import UNISOLATED_ENVIRONMENT

MEMORY_LIMIT_BYTES = 200_000_000


def limit_memory():
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))


def restart_with_memory_limit(cluster, node_index):
    cluster.kill_node(node_index)
    arguments = ["cluster", "up", "--directory", cluster.directory]
    cluster.nodes = cluster.read_json(*arguments, preexec_fn=limit_memory)["nodes"]


@parametrize_splitting
def test_job_is_refused_only_if_it_fits_no_node(start_cluster, make_job):
    if b"san_init" in (BINARY_DIRECTORY / "parareald").read_bytes():
        pytest.skip("a sanitizer's shadow memory exceeds RLIMIT_DATA")
    cluster = start_cluster(2)
    large_job = {"steps": 2, "slices": 2, "tolerance": 0, "model": {"grid": [256, 256, 100]}}
    restart_with_memory_limit(cluster, 0)
    cluster.make_client(0, 1).complete_run(make_job(**large_job))
    restart_with_memory_limit(cluster, 1)
    refusal = cluster.make_client(1).run("submit", make_job(**large_job), exit_code=2)
    assert f"memory_bytes={MEMORY_LIMIT_BYTES}" in refusal.stderr


def test_hung_tile_is_solved_again_before_the_run_stalls(start_cluster, make_job, tmp_path):
    environment = {"PARAREAL_MODEL_DIRECTORY": BUILD_DIRECTORY / "tiled_test_model"}
    environment |= UNISOLATED_ENVIRONMENT
    cluster = start_cluster(4, "--heartbeat-interval-ms", 250, environment=environment)
    # The first tile that reaches the step removes this file, and hangs.
    (tmp_path / "once").touch()
    fault = {"fault": "block", "fault_step": 45, "fault_directory": str(tmp_path)}
    keys = {"steps": 100, "slices": 10, "tolerance": 0, "splitting": True}
    model = {"name": "uneven"}
    run_id = cluster.submit(make_job(**keys, model=model | fault | {"step_us": 100_000}))

    def has_ended():
        status = cluster.read_json("status", run_id)
        assert "stall_cause" not in status
        return status["state"] != "running"

    wait_until(has_ended, TIMEOUT_S)
    assert not (tmp_path / "once").exists()
    assert_within_bounds(cluster, make_job(**keys, model=model), run_id, tmp_path, 0)


@parametrize_splitting
def test_stalled_run_has_a_cause_and_no_expected_finish(start_cluster, make_job):
    cluster = start_cluster(2)
    run_id = cluster.submit(make_job(**SLOW_JOB))
    # With no other node to take the copies, neither command ends.
    drains = [cluster.start("cluster", "drain", node["name"]) for node in cluster.nodes]
    try:
        wait_until(lambda: "stalled: no live, active node" in cluster.run("status", run_id).stdout)
        status = cluster.read_json("status", run_id)
    finally:
        for drain in drains:
            drain.kill()
            drain.communicate()
    assert status["stall_cause"]
    assert "expected_finish_at_ms" not in status


@pytest.mark.parametrize("client_name", ["command", "python"])
def test_client_waits_for_a_recomputation_past_its_retry_timeout(
    start_cluster, make_job, client_name
):
    cluster = start_cluster(2, "--heartbeat-interval-ms", 200)
    cost = {"mode": "sleep", "step_cost_us": 400_000}
    run_id = cluster.complete_run(make_job(steps=10, slices=1, cost=cost))
    (event,) = cluster.get_accepted_events(run_id)
    paths = list(cluster.directory.glob(f"*/data/blobs/{event['sha256']}*"))
    assert len(paths) == 2
    for path in paths:
        path.unlink()
    if client_name == "command":
        assert "recomputed" in cluster.run("verify", run_id, "--retry-timeout", 1).stderr
    else:
        run = parareal.Client(cluster.config_path, retry_timeout_s=1).get_run(run_id)
        assert len(list(run.iterate_states())) == 1
