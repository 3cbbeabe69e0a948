"""A job carries its model, so its result depends on no file of a node and on no later edit."""

import array
import os
import random
import re
import shutil
import subprocess

import netCDF4
import pytest
from support.faults import find_copies, get_blob_path, replace_disks
from support.flux_model import (
    PYTHON_ENVIRONMENT,
    fetch_values,
    read_values,
    write_flux_source,
    write_source_job,
)
from support.harness import Client, wait_until, write_job
from support.isolation import UNISOLATED_ENVIRONMENT, parametrize_isolation
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model

FAST_HEARTBEAT = ("--heartbeat-interval-ms", 250)
CONTINUATION = SLAB_JOB | {"model": {}}


@pytest.fixture
def analyst(cluster):
    return Client(cluster.config_path, PYTHON_ENVIRONMENT)


def use_private_caches(cluster):
    """Restarts the nodes with empty caches in their data directories, as separate hosts have."""
    cluster.stop_nodes()
    for index in range(len(cluster.nodes)):
        cluster.configure_node(index, bundle_cache_directory="data/bundles")
    cluster.start_nodes()


def count_uploaded_bytes(cluster):
    metrics = [cluster.send_request(i, "GET", "/metrics").body for i in range(len(cluster.nodes))]
    pattern = rb"(?m)^parareal_\w*uploaded_bytes_total\S* (\S+)"
    return sum(float(re.search(pattern, text)[1]) for text in metrics)


def test_two_analysts_run_versions_of_one_model_while_editing_it(start_cluster, tmp_path):
    cluster = start_cluster(3, environment={"PARAREAL_PYTHON": "/absent"})
    use_private_caches(cluster)
    keys = {"steps": 16, "slices": 16, "cost": {"step_cost_us": 500_000, "mode": "sleep"}}
    clients, run_ids = {}, {}
    for factor in (1, 100):
        cache = {"PARAREAL_CACHE_DIRECTORY": tmp_path / "client-cache"}
        clients[factor] = Client(cluster.config_path, PYTHON_ENVIRONMENT | cache)
        source = write_flux_source(tmp_path / f"analyst-{factor}", flux=2, factor=factor)
        run_ids[factor] = clients[factor].submit(write_source_job(source, **keys))
        write_flux_source(source, flux=7, factor=-1)
    for run_id in run_ids.values():
        cluster.wait_for_slices(run_id, 1)
    statuses = [cluster.get_status(run_id) for run_id in run_ids.values()]
    assert [status["state"] for status in statuses] == ["running", "running"]
    assert statuses[0]["bundle_sha256"] != statuses[1]["bundle_sha256"]
    assert statuses[0]["problem_sha256"] != statuses[1]["problem_sha256"]

    cluster.stop_nodes()
    shutil.rmtree(tmp_path / "analyst-1")
    shutil.rmtree(tmp_path / "client-cache")
    cluster.start_nodes()
    for factor, run_id in run_ids.items():
        expected_values = [2 * factor * step for step in range(1, 17)]
        assert fetch_values(clients[factor], run_id, tmp_path) == expected_values
    assert clients[100].read_json("verify", run_ids[1], "--serial")["true_error"] == 0
    edited_run_id = clients[100].submit(write_source_job(tmp_path / "analyst-100"))
    assert fetch_values(clients[100], edited_run_id, tmp_path)[-1] == -56


@pytest.mark.parametrize("source_name", ["model", "model/slab.so"])
def test_every_command_accepts_a_source(analyst, client, tmp_path, source_name):
    compile_slab_plugin(tmp_path / "model", "state[0] += 3 * step_count;")
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB | {"model": {"source": source_name}})
    commands = [["serial"], ["run", "--in-process"], ["run", "--nodes", 2]]
    for index, command in enumerate(commands):
        client.run(*command, job_path, "--raw", tmp_path / f"raw-{index}")
        assert read_values(tmp_path / f"raw-{index}") == [6, 12, 18, 24]
    client.run("model", "check", job_path)
    bundle = client.read_json("model", "bundle", tmp_path / source_name)
    plan = analyst.read_json("plan", job_path)
    assert plan["jobs"][0]["bundle_bytes"] == bundle["size_bytes"]
    assert plan["storage_bytes"] >= 4 * bundle["size_bytes"]
    status = analyst.read_json("run", job_path)
    assert status["bundle_sha256"] == bundle["model_bundle"]["sha256"]
    assert status["problem_sha256"] == plan["jobs"][0]["problem_sha256"]


def test_http_client_uploads_the_missing_blobs(cluster, tmp_path):
    compile_slab_plugin(tmp_path / "model", "state[0] += 5 * step_count;")
    bundle = cluster.read_json("model", "bundle", tmp_path / "model", "--output", tmp_path / "out")
    job = SLAB_JOB | {"model_bundle": bundle["model_bundle"]}
    response = cluster.post_job(job)
    assert response.status == 400
    assert "was not uploaded" in response.body["error"]["message"]

    query = {"sha256s": [blob["sha256"] for blob in bundle["blobs"]], "search": True}
    for digest in cluster.send_request(0, "POST", "/v1/blobs/renew", query).body["missing"]:
        content = (tmp_path / "out" / digest).read_bytes()
        assert cluster.send_request(0, "PUT", f"/v1/blobs/{digest}", content).status == 200
    for keys, cause in [
        ({"model_bundle": bundle["model_bundle"] | {"sha256": "0" * 64}}, "describes the model"),
        ({"model": {"name": "other"}}, "describes the model slab"),
        ({"model": {"name": "ocean-heat"}}, "is built in"),
        ({"model_bundle": {"sha256": digest, "manifest_sha256": digest}}, "manifest"),
    ]:
        response = cluster.post_job(job | keys)
        assert response.status == 400
        assert cause in response.body["error"]["message"]
    assert fetch_values(cluster, cluster.submit_by_http(job, node_index=1), tmp_path)[-1] == 40


def test_client_sends_only_the_blobs_that_no_node_has(start_cluster, tmp_path):
    cluster = start_cluster(3)
    source = tmp_path / "model"
    compile_slab_plugin(source)
    (source / "table.bin").write_bytes(random.Random(0).randbytes(20 << 20))
    job_path = write_source_job(source, model={"source": "model", "unknown": 1})
    assert "model.unknown" in cluster.make_client(0).run("submit", job_path, exit_code=2).stderr
    first_size_bytes = count_uploaded_bytes(cluster)
    assert first_size_bytes > 20 << 20

    compile_slab_plugin(source, "state[0] += 2 * step_count;")
    run_id = cluster.make_client(1).submit(write_source_job(source))
    assert count_uploaded_bytes(cluster) - first_size_bytes < 100_000
    assert fetch_values(cluster, run_id, tmp_path)[-1] == 16


def test_continuation_inherits_the_bundle_unless_it_has_a_source(cluster, analyst, tmp_path):
    source = write_flux_source(tmp_path / "model", flux=1)
    cost = {"step_cost_us": 400_000, "mode": "sleep"}
    first_id = analyst.submit(write_source_job(source, cost=cost))
    write_flux_source(source, flux=10)
    job_path = write_job(tmp_path / "later.toml", **CONTINUATION, continue_from=first_id)
    edited_path = write_source_job(source, "edited", continue_from=first_id)
    for _ in ("while the first run is active", "after its end"):
        inherited_id = analyst.submit(job_path)
        process = analyst.run("submit", edited_path)
        assert f"differ from those of run {first_id}" in process.stderr
        assert fetch_values(analyst, inherited_id, tmp_path)[-1] == 16
        assert fetch_values(analyst, process.stdout.strip(), tmp_path)[-1] == 88
    analyst.run("serial", job_path, "--raw", tmp_path / "serial")
    assert read_values(tmp_path / "serial")[-1] == 16

    analyst.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
    analyst.run("delete", first_id)
    assert analyst.read_json("verify", inherited_id, "--serial")["true_error"] == 0
    keys = {"predecessor_run_id": inherited_id, "awaits_predecessor": True, "first_step": 16}
    assert fetch_values(analyst, cluster.submit_by_http(SLAB_JOB | keys), tmp_path)[-1] == 24
    write_job(job_path, **CONTINUATION, continue_from={"path": "restart.nc"})
    assert fetch_values(analyst, analyst.submit(job_path), tmp_path)[-1] == 16


def test_request_id_belongs_to_one_bundle(analyst, tmp_path):
    compile_slab_plugin(source := tmp_path / "model")
    arguments = ["submit", write_source_job(source), "--request-id", tmp_path]
    run_id = analyst.read_json(*arguments)["run_id"]
    os.utime(source / "slab.so", (0, 0))
    assert analyst.read_json(*arguments)["run_id"] == run_id
    (source / "notes.txt").write_text("edited")
    assert "its model has other files" in analyst.run(*arguments, exit_code=2).stderr
    analyst.run("wait", run_id)


def test_ensemble_varies_the_source_and_perturbs_its_initial_state(analyst, tmp_path):
    for name, initial_value in [("cold", 100), ("warm", 200)]:
        header = f"static int32_t start(void* _, double* s) {{ s[0] = s[1] = {initial_value}; "
        members = ".write_initial_state = start"
        compile_slab_plugin(tmp_path / name, header=header + "return 0; }", members=members)
    ensemble = {
        "values": {"model": {"source": ["cold", "warm"]}},
        "perturbation": {"count": 2, "amplitude": 0.25},
    }
    job_path = write_job(tmp_path / "job.toml", **CONTINUATION, ensemble=ensemble)
    analyst.run("run", job_path, "--raw", tmp_path / "raw")
    final_values = read_values(tmp_path / "raw")[3::4]
    assert [round(value) for value in final_values] == [108, 208, 108, 208]
    assert len(set(final_values)) == 4
    analyst.run("serial", job_path, "--member", 3, "--raw", tmp_path / "serial")
    assert read_values(tmp_path / "serial")[-1] == final_values[3]


def test_submission_fetch_and_plain_verify_run_no_model_code_on_the_client(cluster, tmp_path):
    source = write_flux_source(tmp_path / "model", flux=1)
    marker_path = tmp_path / "model-was-loaded"
    # The nodes' sandboxes lack the directory. Without sandboxes, only the client has this cache.
    with (source / "slab.model.py").open("a") as file:
        file.write(f'if "client-cache" in __file__: pathlib.Path("{marker_path}").touch()\n')
    cache = {"PARAREAL_CACHE_DIRECTORY": tmp_path / "client-cache"}
    client = Client(cluster.config_path, PYTHON_ENVIRONMENT | UNISOLATED_ENVIRONMENT | cache)
    ensemble = {"perturbation": {"count": 2, "amplitude": 0.25}}
    client.run("run", write_source_job(source, "ensemble", ensemble=ensemble))
    run_id = client.complete_run(write_source_job(source))
    client.run("fetch", run_id, "--output", tmp_path / "result.nc")
    assert client.read_json("verify", run_id)["verified"]
    assert not marker_path.exists()
    with netCDF4.Dataset(tmp_path / "result.nc") as dataset:
        assert dataset["heat"].dimensions == ("time", "x")
        assert dataset["heat"][-1, 0] == 8
    client.run("fetch", run_id, "--step", 3)
    assert marker_path.exists()


@parametrize_isolation
def test_result_records_its_bundle_and_isolation(model_environment, isolation, tmp_path):
    compile_slab_plugin(source := tmp_path / "model")
    client = Client(environment=model_environment)
    job_path = write_source_job(source)
    result_path = job_path.with_suffix(".nc")
    for command in (
        ["serial", "--output", result_path],
        ["run", "--nodes=2", "--output", tmp_path],
    ):
        summary = client.read_json(*command, job_path)
        assert summary["isolation"] == isolation
        with netCDF4.Dataset(result_path) as dataset:
            assert dataset.model_isolation == isolation
            assert dataset.model_bundle_sha256 == summary["bundle_sha256"]


def test_stored_run_keeps_its_bundle_through_the_loss_of_every_first_copy(start_cluster, tmp_path):
    cluster = start_cluster(3, *FAST_HEARTBEAT)
    use_private_caches(cluster)
    compile_slab_plugin(source := tmp_path / "model", "state[0] += 7 * step_count;")
    digests = [blob["sha256"] for blob in cluster.read_json("model", "bundle", source)["blobs"]]
    run_id = cluster.complete_run(write_source_job(source))
    shutil.rmtree(source)

    def has_all_blobs(node_index):
        cluster.get_status(run_id)
        return all(node_index in find_copies(cluster, digest) for digest in digests)

    for index in (0, 1):
        replace_disks(cluster, index)
        wait_until(lambda index=index: has_all_blobs(index))
    cluster.start_nodes("--nodes", 4)
    cluster.run("cluster", "drain", "node-2")
    cluster.run("cluster", "remove", "node-2")
    wait_until(lambda: has_all_blobs(3))
    for digest in digests:
        path = get_blob_path(cluster, 0, digest)
        path.write_bytes(bytes(path.stat().st_size))

    client = cluster.make_client(0)
    client.environment = {"PARAREAL_CACHE_DIRECTORY": tmp_path / "empty-cache"}
    later_id = client.submit(write_job(tmp_path / "job.toml", **CONTINUATION, continue_from=run_id))
    assert fetch_values(client, later_id, tmp_path)[-1] == 112
    assert client.read_json("verify", run_id, "--serial")["true_error"] == 0


def test_submission_replaces_the_damaged_blobs_of_its_node(start_cluster, tmp_path):
    cluster = start_cluster(2)
    compile_slab_plugin(source := tmp_path / "model")
    (tmp_path / "state.f64").write_bytes(array.array("d", [100, 0]).tobytes())
    job_path = write_source_job(source, continue_from={"path": "state.f64", "step": 0})
    client = cluster.make_client(0)
    client.run("plan", job_path)
    paths = list(cluster.directory.glob("*/data/blobs/" + "?" * 64))
    assert paths
    for path in paths:
        path.write_bytes(b"x" * path.stat().st_size)
    run_id = client.read_json("submit", job_path, "--retry-timeout", 0)["run_id"]
    assert fetch_values(client, run_id, tmp_path)[-1] == 108


def test_edit_of_a_file_that_a_child_process_reopens_changes_no_run(start_cluster, tmp_path):
    init_body = 'self.flux = float(subprocess.check_output("./reader", cwd=DIRECTORY))'
    write_slab_python_model(source := tmp_path / "model", "heat += self.flux", init_body)
    program = '#include <stdio.h>\nint main() { putchar(getc(freopen("flux", "r", stdin))); }'
    subprocess.run(["cc", "-xc", "-", "-o", source / "reader"], input=program.encode(), check=True)
    (source / "flux").write_text("1")
    cluster = start_cluster(2, environment=PYTHON_ENVIRONMENT)
    cost = {"step_cost_us": 400_000, "mode": "sleep"}
    run_id = cluster.submit(write_source_job(source, cost=cost))
    cluster.wait_for_slices(run_id, 1)
    cluster.stop_nodes()
    (source / "flux").write_text("2")
    cluster.start_nodes()
    assert fetch_values(cluster, run_id, tmp_path) == [2, 4, 6, 8]


def test_run_avoids_a_node_that_cannot_unpack(start_cluster, tmp_path):
    cluster = start_cluster(3, *FAST_HEARTBEAT)
    cluster.kill_node(0)
    cluster.configure_node(0, bundle_cache_directory="node.toml/cache")
    cluster.start_nodes()
    compile_slab_plugin(source := tmp_path / "model")
    job_path = write_source_job(source)
    process = cluster.make_client(0).run("submit", job_path, "--retry-timeout", 0, exit_code=3)
    assert "cannot prepare the model's bundle" in process.stderr
    assert fetch_values(cluster, cluster.submit(job_path), tmp_path) == [2, 4, 6, 8]


@pytest.mark.parametrize(
    ("model", "cause"),
    [
        ({"source": "absent"}, "absent"),
        ({"source": ""}, "model.source"),
        ({"source": "model", "name": "other"}, "other"),
        ({"name": "../model/slab"}, "is not installed"),
    ],
)
def test_invalid_source_or_name_is_refused(analyst, tmp_path, model, cause):
    compile_slab_plugin(tmp_path / "model")
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB | {"model": model})
    for command in (["submit"], ["serial", "--step", 1]):
        assert cause in analyst.run(*command, job_path, exit_code=2).stderr
