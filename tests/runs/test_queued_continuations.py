"""A continuation of an active run is queued, and the cluster starts or fails it."""

import json
import sys

import parareal
import pytest
from support.harness import BINARY_DIRECTORY, SLOW_JOB, read_state, wait_until
from support.isolation import UNISOLATED_ENVIRONMENT
from support.model_builders import PYTHON_NODE_HEADER, SLAB_JOB, compile_slab_plugin

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")

# Lasts at least 5 s, during which the continuations are submitted.
FIRST_JOB = SLOW_JOB | {"steps": 250, "slices": 25}
LATER_JOB = {"steps": 400, "slices": 4, "model": {}}
COUNTER_MODEL = (
    PYTHON_NODE_HEADER
    + """
import os, pathlib

import numpy as np


class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("count", {"x": 1})
        state = config.get_input("initial_state")
        if get_node_variable("NODE_FAULT") == "crash" or (state is not None and state[0] == 14):
            os.kill(os.getpid(), 9)
        if get_node_variable("NODE_FAULT") == "refusal" or (state is not None and state[0] == 13):
            raise ValueError("the counter cannot start")

    def get_initial_state(self):
        return {"count": np.zeros(1)}

    def advance_fine(self, state, first_step_index, step_count):
        return {"count": state["count"] + step_count}
"""
)


def submit_queued_job(cluster, job_path, *options):
    status = cluster.read_json("submit", job_path, *options)
    assert status["state"] == "queued"
    return status["run_id"]


def wait_for_error_code(cluster, run_id):
    return wait_until(lambda: cluster.read_json("status", run_id).get("error"))["code"]


def list_digests(cluster, run_id):
    return [event["sha256"] for event in cluster.get_accepted_events(run_id)]


def restart_all_nodes_and_kill_one(cluster, run_id):
    for node_index in range(len(cluster.nodes)):
        cluster.kill_node(node_index)
    cluster.start_nodes()
    return kill_first_holder(cluster, run_id)


def restart_all_nodes_and_remove_one(cluster, run_id):
    cluster.run("cluster", "remove", restart_all_nodes_and_kill_one(cluster, run_id))


def restart_all_nodes(cluster, run_id):
    restart_all_nodes_and_kill_one(cluster, run_id)
    # Each of three restarted holders needs both others to catch up.
    cluster.start_nodes()


def kill_first_holder(cluster, run_id):
    holder_name = cluster.read_json("status", run_id)["record_holders"][0]
    cluster.kill_node([node["name"] for node in cluster.nodes].index(holder_name))
    return holder_name


@pytest.mark.parametrize(
    "inject_fault", [restart_all_nodes, restart_all_nodes_and_remove_one, kill_first_holder]
)
def test_chain_survives_crashes_and_equals_later_submissions(start_cluster, make_job, inject_fault):
    cluster = start_cluster(3)
    run_ids = [cluster.submit(make_job(**FIRST_JOB))]
    for index in range(2):
        job_path = make_job(**LATER_JOB, name="later", continue_from=run_ids[index])
        run_ids.append(submit_queued_job(cluster, job_path, "--request-id", f"chain-{index}"))
    inject_fault(cluster, run_ids[2])

    cluster.run("wait", run_ids[2])
    for index, run_id in enumerate(run_ids[1:]):
        job_path = make_job(**LATER_JOB, name="later", continue_from=run_ids[index])
        repeated = cluster.read_json("submit", job_path, "--request-id", f"chain-{index}")
        assert (repeated["run_id"], repeated["state"]) == (run_id, "complete")
        expected = cluster.read_json("submit", job_path)
        assert repeated["problem_sha256"] == expected["problem_sha256"]
        assert list_digests(cluster, run_id) == list_digests(cluster, expected["run_id"])
        cluster.run("verify", run_id)


def test_attached_clients_get_the_result_of_a_queued_run(cluster, make_job, tmp_path):
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    first_id = cluster.submit(make_job(**FIRST_JOB, model={"name": "soil-heat", "layers": 20}))
    job = LATER_JOB | {"continue_from": first_id}
    with cluster.start("run", make_job(**job, name="later"), "--output", tmp_path) as process:
        run = client.submit_job(job)
        assert run.get_status().state == "queued"
        cancelled_run = client.submit_job(job)
        assert cancelled_run.cancel().state == "cancelled"
        assert len(list(run.iterate_states(timeout_s=60))) == LATER_JOB["slices"]
        process.communicate(timeout=60)
    assert process.returncode == 0
    assert (tmp_path / "later.nc").exists()
    status = cancelled_run.get_status()
    assert (status.state, status.accepted_count) == ("cancelled", 0)
    cluster.run("delete", first_id)
    cluster.run("verify", run.run_id)


@pytest.mark.parametrize(
    ("command", "expected_code"),
    [("cancel", "predecessor_cancelled"), ("delete", "predecessor_deleted")],
)
def test_failure_propagates_along_a_chain(cluster, make_job, command, expected_code):
    first_id = cluster.submit(make_job(**SLOW_JOB))
    second_id = submit_queued_job(cluster, make_job(**LATER_JOB, continue_from=first_id))
    third_id = submit_queued_job(cluster, make_job(**LATER_JOB, continue_from=second_id))
    cluster.run(command, first_id)
    assert wait_for_error_code(cluster, second_id) == expected_code
    assert wait_for_error_code(cluster, third_id) == "predecessor_failed"


def test_operation_that_needs_the_final_state_is_refused(cluster, make_job, tmp_path):
    first_id = cluster.submit(make_job(**SLOW_JOB))
    for command, options in (("serial", ["--raw", tmp_path / "raw"]), ("run", ["--in-process"])):
        job_path = make_job(**LATER_JOB, continue_from=first_id)
        result = cluster.run(command, job_path, *options, exit_code=2)
        assert "needs its final state" in result.stderr
    cluster.run("cancel", first_id)


@pytest.mark.parametrize("model", [{"grid": [16, 12, 6]}, {"name": "soil-heat", "layers": 20}])
def test_perturbed_ensemble_behind_its_spin_up_equals_a_later_one(cluster, make_job, model):
    first_id = cluster.submit(make_job(**FIRST_JOB | {"tolerance": 1e-3}, model=model))
    cluster.run("hold", first_id)

    def submit_ensemble(request_id, exit_code=0, **keys):
        ensemble = {"perturbation": {"count": 2, "amplitude": 0.01} | keys}
        path = make_job(**LATER_JOB, name="member", continue_from=first_id, ensemble=ensemble)
        options = ["--request-id", f"{first_id}-{request_id}", "--json"]
        result = cluster.run("submit", path, *options, exit_code=exit_code)
        return result.stderr if exit_code else list(map(json.loads, result.stdout.splitlines()))

    members = submit_ensemble("early")
    run_ids = [member["run_id"] for member in members]
    assert all(member["awaits_predecessor"] for member in members)
    assert [member["run_id"] for member in submit_ensemble("early")] == run_ids
    assert "another job" in submit_ensemble("early", exit_code=2, seed=1)
    assert "amplitude.salt" in submit_ensemble("typo", exit_code=2, amplitude={"salt": 1})
    cluster.run("release", first_id)
    cluster.run("wait", *run_ids)

    assert [member["run_id"] for member in submit_ensemble("early")] == run_ids
    expected_ids = [member["run_id"] for member in submit_ensemble("late")]
    cluster.run("wait", *expected_ids)
    for key in ("problem_sha256", "error_bound"):
        values = [cluster.read_json("status", run_id)[key] for run_id in run_ids + expected_ids]
        assert values[:2] == values[2:]
    assert list_digests(cluster, run_ids[1]) == list_digests(cluster, expected_ids[1])
    assert list_digests(cluster, run_ids[0]) != list_digests(cluster, run_ids[1])
    cluster.run("verify", run_ids[0], "--serial")


def test_queued_perturbation_beyond_the_range_of_the_model_fails_the_member(cluster, make_job):
    first_id = cluster.submit(make_job(**FIRST_JOB, model={"name": "cooling"}))
    cluster.run("hold", first_id)
    ensemble = {"perturbation": {"count": 1, "amplitude": 1e6}}
    job_path = make_job(**LATER_JOB, continue_from=first_id, ensemble=ensemble)
    run_id = submit_queued_job(cluster, job_path)
    cluster.run("release", first_id)
    assert wait_for_error_code(cluster, run_id) == "invalid_continuation"


def test_start_fails_only_if_other_nodes_refuse_the_job_too(start_cluster, tmp_path):
    (tmp_path / "counter.model.py").write_text(COUNTER_MODEL)
    environment = {"PARAREAL_MODEL_DIRECTORY": tmp_path, "PARAREAL_PYTHON": sys.executable}
    environment |= UNISOLATED_ENVIRONMENT
    cluster = start_cluster(3, environment=environment | {"NODE_FAULT": ""})
    client = parareal.Client(cluster.make_client(0).config_path)
    job = {"steps": 1, "slices": 1, "model": {"name": "counter"}}
    first_runs = {count: client.submit_job(job | {"steps": count}) for count in (12, 13, 14)}
    for run in first_runs.values():
        run.wait_until_complete(timeout_s=120)
    for node_index, fault in ((1, "crash"), (2, "refusal")):
        cluster.kill_node(node_index)
        cluster.environment["NODE_FAULT"] = fault
        cluster.start_nodes()

    faulty_client = parareal.Client(cluster.make_client(1).config_path, retry_timeout_s=0)
    with pytest.raises(parareal.ClusterUnavailableError, match=r"node-1 cannot .* signal 9"):
        faulty_client.submit_job(job)

    def queue_run(step_index):
        keys = {"predecessor_run_id": first_runs[step_index].run_id, "first_step": step_index}
        return client.submit_job(job | keys | {"awaits_predecessor": True})

    for run in [queue_run(12) for _ in range(6)]:
        run.wait_until_complete(timeout_s=120)
    for run in (queue_run(13), queue_run(14)):
        with pytest.raises(parareal.RunFailedError, match="invalid_continuation"):
            run.wait_until_complete(timeout_s=120)


def test_queued_continuation_keeps_the_thread_count(
    start_cluster, model_directory, model_environment, tmp_path
):
    compile_slab_plugin(
        model_directory, 'state[0] += step_count * atoi(getenv("OMP_NUM_THREADS"));'
    )
    cluster = start_cluster(2, environment=model_environment | {"OMP_NUM_THREADS": 3})
    keys = {"predecessor_run_id": cluster.submit_by_http(SLAB_JOB), "awaits_predecessor": True}
    run_id = cluster.submit_by_http(SLAB_JOB | keys | {"first_step": 8})
    cluster.run("wait", run_id)
    cluster.run("fetch", run_id, "--raw", tmp_path)
    assert read_state(tmp_path / "slice_00003.f64")[0] == 16


def test_model_that_requires_initial_state_may_be_queued(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    create_body = """config->get_integer(config, "label", 0, 0, 9);
        if (config->first_step_index > 0 && !config->get_input(config, "initial_state"))
          return 1;"""
    fine_body = f"""while (first_step_index == 6 && access("{tmp_path}/resumed", F_OK))
          usleep(10000);
        state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body, create_body)
    cluster = start_cluster(2, environment=model_environment)
    job = SLAB_JOB | {"continue_from": cluster.submit(make_job(**SLAB_JOB))}
    process = cluster.run("submit", make_job(**job | {"model": {"label": 10}}), exit_code=2)
    assert "model.label" in process.stderr
    arguments = [make_job(**job | {"model": {"label": 1}}), "--request-id", "next"]
    run_id = submit_queued_job(cluster, *arguments)
    for options in ([], ["--every", 1]):
        summary = cluster.read_json(
            "fetch", run_id, "--partial", "--output", tmp_path / "queued.nc", *options
        )
        assert summary["slice_count"] == 0
    (tmp_path / "resumed").touch()
    cluster.run("wait", run_id)
    cluster.run("fetch", run_id, "--raw", tmp_path)
    assert read_state(tmp_path / "slice_00003.f64")[0] == 16
    assert cluster.read_json("submit", *arguments)["run_id"] == run_id
