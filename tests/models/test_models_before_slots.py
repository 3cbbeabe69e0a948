"""Runs of bundled models that are submitted before any node has a solve slot."""

import pytest
from support.compute_nodes import start_compute_nodes
from support.harness import format_toml, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin


@pytest.fixture
def cluster(start_cluster, model_directory, model_environment):
    compile_slab_plugin(model_directory, "*state += step_count;")
    return start_cluster(3, "--solve-slots", 0, environment=model_environment)


@pytest.fixture
def job_keys():
    return SLAB_JOB


@pytest.mark.parametrize("allows_job_code", [True, False], ids=["uploaded", "registered"])
def test_run_gets_the_class_of_the_nodes_that_join(cluster, make_job, tmp_path, allows_job_code):
    cluster.stop_nodes()
    for index in range(3):
        cluster.configure_node(index, allow_job_code=allows_job_code)
    cluster.start_nodes()
    first_id = cluster.submit(make_job(slots_per_solve=2))
    job_path = tmp_path / "next.toml"
    job_path.write_text(format_toml({"steps": 4, "slices": 2, "continue_from": {"run": first_id}}))
    (second,) = cluster.read_json_lines("submit", job_path, "--request-id", "next")
    cluster.stop_nodes()
    cluster.start_nodes()
    status = cluster.read_json("status", first_id)
    assert status["awaits_cpu_class"]
    assert "waits for slots" in status["stall_cause"]

    start_compute_nodes(cluster, 2, "--cpu-class", "night", slot_count=2)
    for run_id in (first_id, second["run_id"]):
        status = cluster.wait_for_state(run_id, "complete")
        assert (status["cpu_class"], status.get("awaits_cpu_class")) == ("night", None)
        cluster.run("verify", run_id)
    (repeat,) = cluster.read_json_lines("submit", job_path, "--request-id", "next")
    assert repeat["run_id"] == second["run_id"]


def test_run_waits_for_the_class_that_it_names(cluster, make_job):
    run_id = cluster.submit(make_job(cpu_class="night"))
    start_compute_nodes(cluster, 1, "--cpu-class", "other")
    cluster.complete_run(make_job())
    status = cluster.get_status(run_id)
    assert status["accepted_count"] == 0
    assert "cpu_class=night" in status["stall_cause"]
    start_compute_nodes(cluster, 1, "--cpu-class", "night")
    cluster.wait_for_state(run_id, "complete")


def test_run_command_fetches_a_run_whose_class_was_chosen_later(cluster, make_job, tmp_path):
    process = cluster.start("run", make_job(), "--output", tmp_path / "results")
    wait_until(lambda: cluster.read_json("list")["runs"])
    start_compute_nodes(cluster, 1)
    _, messages = process.communicate(timeout=120)
    assert process.returncode == 0, messages
