"""A request ID returns a run for the job that created it, and for no other."""

import uuid

import numpy as np
import pytest
from support.harness import SLOW_JOB
from support.netcdf_files import make_dataset, make_input
from support.queued_jobs import JOB, make_queued_job

INEXACT_JOB = JOB | {"steps": 4000, "slices": 16, "tolerance": 1e-3, "splitting": False}


@pytest.mark.parametrize("kind", ["path", "run"])
def test_other_inherited_bound_is_another_job(cluster, make_job, tmp_path, kind):
    first_id = cluster.complete_run(make_job())
    cluster.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
    source = {kind: {"path": "restart.nc", "run": first_id}[kind]}
    job_paths = [
        make_job(**JOB, name="next", continue_from=source | {"new_chain": new_chain})
        for new_chain in (False, True)
    ]
    for first_path, other_path in (job_paths, reversed(job_paths)):
        options = ["--request-id", uuid.uuid4()]
        run_id = cluster.read_json("submit", first_path, *options)["run_id"]
        cluster.run("wait", run_id)
        assert "another job" in cluster.run("submit", other_path, *options, exit_code=2).stderr
        assert cluster.read_json("submit", first_path, *options)["run_id"] == run_id


@pytest.mark.parametrize("kind", ["first", "queued", "slice"])
def test_other_given_bound_is_another_job_without_the_predecessor_too(cluster, kind):
    first_id = cluster.submit_by_http(JOB)
    cluster.run("wait", first_id)
    job = {
        "first": JOB,
        "queued": make_queued_job(JOB, first_id),
        "slice": JOB | {"predecessor_run_id": first_id, "predecessor_slice": 0},
    }[kind]
    request_id = f"after-{first_id}"

    def post_jobs():
        jobs = [job | {"inherited_error_bound": bound} for bound in (0, 0.25, 0.5, 1)]
        return [cluster.post_job(document, request_id).status for document in jobs]

    cluster.run("wait", cluster.submit_by_http(job | {"inherited_error_bound": 0.5}, request_id))
    assert post_jobs() == [409, 409, 200, 409]
    cluster.run("delete", first_id)
    assert post_jobs() == [409, 409, 200, 409]


def test_queued_run_is_not_a_job_with_another_state_or_bound(cluster):
    first_id = cluster.submit_by_http(JOB | SLOW_JOB)
    job = JOB | {"predecessor_run_id": first_id, "first_step": SLOW_JOB["steps"]}
    queued_job = job | {"awaits_predecessor": True}
    inputs = {"initial_state": cluster.upload_array(np.full(16 * 12 * 6, 10.0))}
    statuses = [
        cluster.post_job(document, request_id=f"after {first_id}").status
        for document in (
            queued_job,
            queued_job | {"inherited_error_bound": 0.5},
            job | {"inherited_error_bound": 0, "model": JOB["model"] | {"inputs": inputs}},
            queued_job,
        )
    ]
    cluster.run("cancel", first_id)
    assert statuses == [200, 409, 409, 200]
    cluster.wait_for_state(cluster.submit_by_http(queued_job, f"after {first_id}"), "failed")


def test_queued_http_job_is_repeatable_without_its_complete_predecessor(cluster):
    for _ in range(3):  # The continuation can start before the deletion.
        first_id = cluster.submit_by_http(INEXACT_JOB)
        assert cluster.read_json("wait", first_id)["error_bound"] > 0
        job = make_queued_job(INEXACT_JOB, first_id)
        request_id = f"after-{first_id}"
        run_id = cluster.submit_by_http(job, request_id)
        assert cluster.send_request(0, "DELETE", f"/v1/runs/{first_id}").status == 200
        assert cluster.submit_by_http(job, request_id) == run_id
        assert cluster.post_job(job | {"inherited_error_bound": 0.5}, request_id).status == 409


def test_queued_http_job_inherits_the_bound_of_a_complete_predecessor(cluster):
    first_id = cluster.submit_by_http(INEXACT_JOB)
    first_bound = cluster.read_json("wait", first_id)["error_bound"]
    job = make_queued_job(INEXACT_JOB, first_id) | {"tolerance": 0}
    run_id = cluster.submit_by_http(job, f"after-{first_id}")
    assert cluster.read_json("wait", run_id)["error_bound"] >= first_bound > 0
    assert cluster.submit_by_http(job, f"after-{first_id}") == run_id


def test_queued_run_is_not_a_job_with_a_smaller_bound(cluster):
    first_id = cluster.submit_by_http(JOB | SLOW_JOB)
    job = make_queued_job(JOB | SLOW_JOB, first_id)
    statuses = [
        cluster.post_job(job | keys, request_id=f"after-{first_id}").status
        for keys in ({"inherited_error_bound": 0.5}, {"inherited_error_bound": 0.25}, {})
    ]
    cluster.run("cancel", first_id)
    assert statuses == [200, 409, 409]


def test_empty_request_id_is_refused(cluster, make_job):
    process = cluster.run("submit", make_job(**JOB), "--request-id", "", exit_code=2)
    assert "--request-id is empty" in process.stderr


def test_continuation_without_a_digest_is_repeatable_after_its_predecessors_end(cluster, make_job):
    """Releases before 0.4.0 stored no digest of the job file, and neither does the HTTP API."""
    first_id = cluster.submit(make_job(**SLOW_JOB))
    job = JOB | {"name": "next", "continue_from": first_id, "model": {"convection": False}}
    status = cluster.send_request(0, "GET", f"/v1/runs/{cluster.submit(make_job(**job))}?job=1")
    run_id = cluster.submit_by_http(status.body["job"], request_id=first_id)
    cluster.run("cancel", first_id)
    cluster.wait_for_state(run_id, "failed")

    assert (
        cluster.read_json("submit", make_job(**job), "--request-id", first_id)["run_id"] == run_id
    )
    cluster.run("submit", make_job(**job | {"model": {}}), "--request-id", first_id, exit_code=2)
    process = cluster.run("submit", make_job(**job), "--request-id", uuid.uuid4(), exit_code=2)
    assert "is cancelled" in process.stderr


@pytest.mark.parametrize("command", ["delete", "cancel"])
def test_batch_is_repeatable_without_its_predecessor(cluster, make_job, command):
    ensemble = {"values": {"model.restoring_time_days": [10, 20]}}
    if command == "delete":
        first_id = cluster.complete_run(make_job(**JOB))
        ensemble["perturbation"] = {"count": 2, "amplitude": 0.1}
    else:
        first_id = cluster.submit(make_job(**SLOW_JOB))
    job = JOB | {"name": "next", "continue_from": first_id, "ensemble": ensemble}
    job["model"] = {"convection": False}
    arguments = ["submit", "--request-id", first_id, make_job(**JOB)]
    run_ids = cluster.run(*arguments, make_job(**job)).stdout.split()
    cluster.run(command, first_id)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete", "failed")

    assert cluster.run(*arguments, make_job(**job)).stdout.split() == run_ids
    other_ensemble = ensemble | {"perturbation": {"count": 2, "amplitude": 0.2}}
    for keys in ({"model": {}}, {"steps": 101}, {"ensemble": other_ensemble}):
        process = cluster.run(*arguments, make_job(**job | keys), exit_code=2)
        assert "not known to be this job" in process.stderr


@pytest.mark.parametrize(
    ("keys", "equal_keys"),
    [
        ({}, {"time_offset_s": 0, "start_date": "0001-01-01"}),
        ({"start_date": "2021-7-16"}, {"start_date": "2021-07-16T02:00:00+02:00"}),
    ],
)
def test_spellings_of_a_clock_are_one_job(cluster, make_job, keys, equal_keys):
    paths = [
        make_job(**JOB | {"name": "clock", "model": JOB["model"] | k}) for k in (keys, equal_keys)
    ]
    first = cluster.read_json("submit", paths[0])
    repeated = cluster.read_json("submit", paths[1], "--request-id", first["request_id"])
    assert repeated["run_id"] == first["run_id"]
    assert cluster.read_json("run", paths[1])["problem_sha256"] == first["problem_sha256"]
    cluster.complete_run(make_job(**JOB | {"model": equal_keys}, continue_from=first["run_id"]))


def test_queued_job_is_repeatable_while_its_predecessor_is_deleted(cluster, make_job):
    first_id = cluster.submit(make_job(**SLOW_JOB))
    request_id = f"after-{first_id}"
    job_path = make_job(**JOB, continue_from=first_id)
    run_id = cluster.run("submit", job_path, "--request-id", request_id).stdout.strip()
    details = cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body
    cluster.run("cancel", first_id)
    cluster.run("delete", first_id)

    # The request of a client that read a final state just before the deletion.
    job = details["job"] | {"awaits_predecessor": False, "inherited_error_bound": 1e-4}
    state = cluster.upload_array([10] * (details["state_size_bytes"] // 8))
    job["model"]["inputs"] = job["model"].get("inputs", {}) | {"initial_state": state}
    for digest, expected_status in ((details["overrides_sha256"], 200), ("ab" * 32, 409)):
        body = {"request_id": request_id, "job": job, "overrides_sha256": digest}
        response = cluster.send_request(0, "POST", "/v1/runs", body)
        assert response.status == expected_status, response


@pytest.mark.parametrize("edges", [["west"], ["south", "north", "west", "east"], None])
def test_edges_identify_a_job_without_its_predecessor(cluster, make_job, tmp_path, edges):
    dataset = make_dataset(10, lat=np.arange(40.0, 46), lon=np.arange(10.0, 16))
    dataset.to_netcdf(tmp_path / "input.nc")
    inputs = {
        "initial_temperature": make_input(),
        "boundary_temperature": make_input(edges=["east"]),
    }
    first_id = cluster.complete_run(make_job(**JOB | {"model": {"inputs": inputs}}))

    def submit_continuation(edge_names, exit_code=0):
        entry = make_input(edges=edge_names) if edge_names else make_input()
        job = JOB | {"name": "next", "model": {"inputs": {"boundary_temperature": entry}}}
        job_path = make_job(**job, continue_from=first_id)
        return cluster.run("submit", job_path, "--request-id", first_id, exit_code=exit_code)

    run_id = submit_continuation(edges).stdout.strip()
    cluster.run("wait", run_id)
    cluster.run("delete", first_id)
    assert submit_continuation(edges).stdout.strip() == run_id
    process = submit_continuation(None if edges else ["west"], exit_code=2)
    assert "not known to be this job" in process.stderr


@pytest.mark.parametrize("chain_length", [1, 2])
def test_queued_job_with_its_own_state_is_refused(cluster, chain_length):
    base_job = {"steps": 100, "slices": 2, "model": {"name": "cooling"}}
    details = cluster.send_request(0, "GET", f"/v1/runs/{cluster.submit_by_http(base_job)}?job=1")

    def add_state(job, temperature):
        state = cluster.upload_array([temperature] * (details.body["state_size_bytes"] // 8))
        return job | {"model": job["model"] | {"inputs": {"initial_state": state}}}

    job = base_job
    for index in range(chain_length):
        run_id = cluster.submit_by_http(add_state(job, 10))  # The second state is a placeholder.
        cluster.run("wait", run_id)
        job = base_job | {"predecessor_run_id": run_id, "awaits_predecessor": True}
        job["first_step"] = (index + 1) * job["steps"]
    response = cluster.post_job(add_state(job, 20), request_id=run_id)
    assert response.status == 400
    assert "awaits_predecessor" in response.body["error"]["message"]
    cluster.submit_by_http(job, run_id)
    if chain_length == 1:
        assert cluster.post_job(add_state(job, 20), request_id=run_id).status == 409
    # The request of a client that read the predecessor before it started.
    body = {
        "request_id": f"late-{run_id}",
        "job": add_state(job, 10),
        "overrides_sha256": "ab" * 32,
    }
    for _ in range(2):
        assert cluster.send_request(0, "POST", "/v1/runs", body).status == 200


@pytest.mark.parametrize("chain_length", [1, 2])
def test_queued_ocean_job_never_ignores_a_given_state(cluster, chain_length):
    job = JOB
    for index in range(chain_length):
        run_id = cluster.submit_by_http(job)
        cluster.run("wait", run_id)
        job = JOB | {"predecessor_run_id": run_id, "awaits_predecessor": True}
        job["first_step"] = (index + 1) * JOB["steps"]
    cluster.run("wait", cluster.submit_by_http(job, run_id))
    inputs = {"initial_state": cluster.upload_array([20] * (16 * 12 * 6))}
    other_job = job | {"model": job["model"] | {"inputs": inputs}}
    body = {"request_id": f"new-{run_id}", "job": other_job, "overrides_sha256": "ab" * 32}
    assert cluster.post_job(other_job, run_id).status == 409
    assert cluster.send_request(0, "POST", "/v1/runs", body).status == 400
    cluster.run("delete", run_id)
    assert cluster.post_job(other_job, run_id).status == 409
    cluster.submit_by_http(job, run_id)
