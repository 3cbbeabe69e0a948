"""A run stays readable and continuable whatever defaults its model reports."""

import array
import hashlib

import pytest
from support.harness import SMALL_JOB, Client, read_state
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model
from support.model_keys import compile_plugin_with_keys
from support.netcdf_files import make_dataset, make_input


@pytest.mark.parametrize(
    ("key", "default"), [("separator", r"\t"), ("title", "x" * 5000), ("inputs", "era5")], ids=len
)
def test_default_that_no_job_could_give(
    start_cluster, make_job, model_directory, model_environment, tmp_path, key, default
):
    body = f'config->get_text(config, "{key}", "{default}");'
    compile_slab_plugin(model_directory, create_body=body)
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    second_id = cluster.complete_run(make_job(**SLAB_JOB, continue_from=first_id))
    keys = {"predecessor_run_id": second_id, "first_step": 16, "awaits_predecessor": True}
    third_id = cluster.submit_by_http(SLAB_JOB | keys)
    cluster.run("wait", third_id)
    cluster.run("verify", third_id, "--serial")
    cluster.run("fetch", third_id, "--chain", "--raw", tmp_path, "--output", tmp_path / "chain.nc")
    assert read_state(tmp_path / "slice_00011.f64")[0] == 24


def test_run_with_4096_defaults_is_continued(
    start_cluster, make_job, model_directory, model_environment
):
    compile_plugin_with_keys(model_directory, 4096)
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    second_id = cluster.complete_run(make_job(**SLAB_JOB, continue_from=first_id))
    cluster.run("verify", second_id, "--serial")


def test_run_with_more_defaults_is_not_continued(
    start_cluster, make_job, model_directory, model_environment
):
    compile_plugin_with_keys(model_directory, 4097)
    cluster = start_cluster(2, environment=model_environment)
    job_path = make_job(**SLAB_JOB, continue_from=cluster.complete_run(make_job(**SLAB_JOB)))
    assert "at most 4096 keys" in cluster.run("submit", job_path, exit_code=2).stderr


def test_input_with_more_bytes_than_its_shape_is_refused(cluster):
    content = array.array("d", [10] * 1152).tobytes() + b"\n"
    digest = hashlib.sha256(content).hexdigest()
    assert cluster.send_request(0, "PUT", f"/v1/blobs/{digest}", content).status == 200
    inputs = {"initial_state": {"shape": [1152], "sha256": digest}}
    response = cluster.post_job(SMALL_JOB | {"model": SMALL_JOB["model"] | {"inputs": inputs}})
    assert response.status == 400
    assert "initial_state has size_bytes=9217" in response.body["error"]["message"]


def test_continuation_drops_the_inherited_keys_of_a_disabled_option(
    start_cluster, model_directory, model_environment, make_job
):
    init_body = 'config.get_boolean("restoring", True) and config.get_number("rate", 1, 0, 9)'
    write_slab_python_model(model_directory, init_body=init_body)
    cluster = start_cluster(2, environment=model_environment)
    job = SLAB_JOB | {"continue_from": cluster.complete_run(make_job(**SLAB_JOB))}
    cluster.complete_run(make_job(**job | {"model": {"restoring": False}}))
    job_path = make_job(**job | {"model": {"restoring": False, "rate": 1}})
    assert "unknown key model.rate" in cluster.run("submit", job_path, exit_code=2).stderr


def test_client_with_another_model_drops_no_key_that_the_nodes_read(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    init_body = 'config.get_integer("label", 0, 0, 9)'
    write_slab_python_model(tmp_path / "old", init_body=init_body)
    write_slab_python_model(
        model_directory, init_body=f'{init_body}; config.get_number("rate", 1, 0, 9)'
    )
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.complete_run(make_job(**SLAB_JOB | {"model": {"name": "slab", "rate": 2}}))
    cluster.environment["PARAREAL_MODEL_DIRECTORY"] = tmp_path / "old"
    job_path = make_job(**SLAB_JOB | {"continue_from": run_id, "model": {"label": 1}})
    details = cluster.send_request(0, "GET", f"/v1/runs/{cluster.complete_run(job_path)}?job=1")
    assert details.body["job"]["model"]["rate"] == 2
    assert "optional_model_keys" not in details.body["job"]


def test_continuation_may_disable_option_with_its_own_input(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    init_body = 'config.get_boolean("restoring", True) and config.get_input("target")'
    write_slab_python_model(model_directory, init_body=init_body)
    cluster = start_cluster(2, environment=model_environment)
    make_dataset(1).to_netcdf(tmp_path / "input.nc")
    inputs = {"inputs": {"target": make_input()}}
    first_id = cluster.complete_run(make_job(**SLAB_JOB | {"model": SLAB_JOB["model"] | inputs}))
    job = SLAB_JOB | {"continue_from": first_id, "model": {"restoring": False}}
    cluster.complete_run(make_job(**job))
    job["model"] |= inputs
    assert "unknown input" in cluster.run("submit", make_job(**job), exit_code=2).stderr


@pytest.mark.parametrize("has_model", [False, True])
def test_reenabled_option_keeps_its_key_and_input(
    start_cluster, model_directory, model_environment, make_job, tmp_path, has_model
):
    init_body = (
        'self.rate = config.get_boolean("restoring", True) and '
        'config.get_number("rate", 1, 0, 9) * config.get_input("target").flat[0]'
    )
    write_slab_python_model(model_directory, "heat += self.rate", init_body)
    cluster = start_cluster(2, environment=model_environment)
    client = cluster if has_model else Client(cluster.config_path)
    make_dataset(100).to_netcdf(tmp_path / "input.nc")
    job = {"steps": 1, "slices": 1, "tolerance": 0}
    model = {"name": "slab", "rate": 2, "inputs": {"target": make_input()}}
    run_id = client.complete_run(make_job(**job, model=model))
    for model in ({"restoring": False}, {}, {"restoring": True}):
        process = client.run("submit", make_job(**job, continue_from=run_id, model=model))
        run_id = process.stdout.strip()
        assert ("model.inputs.target has no effect" in process.stderr) != any(model.values())
    cluster.run("wait", run_id)
    cluster.run("fetch", run_id, "--chain", "--raw", tmp_path, "--output", tmp_path / "chain.nc")
    assert read_state(tmp_path / "slice_00003.f64")[0] == 400


@pytest.mark.parametrize(
    ("output", "create_body", "has_warning"),
    [
        ({}, "", True),
        ({"sampling": 1}, "", False),
        ({}, "info->permits_daily_sampling = 1;", False),
    ],
)
def test_default_that_calls_the_solver_at_every_step_gets_a_warning(
    model_environment, model_directory, make_job, tmp_path, output, create_body, has_warning
):
    log_path = tmp_path / "calls"
    fine_body = f'FILE* log = fopen("{log_path}", "a"); fputc(0, log); fclose(log);'
    create_body += "info->step_duration_s = 3600;"
    compile_slab_plugin(model_directory, fine_body, create_body=create_body)
    step_count = 59 * 24
    job_path = make_job(**SLAB_JOB | {"steps": step_count, "output": {"means": "month"} | output})
    client = Client(environment=model_environment)
    process = client.run("serial", job_path, "--output", tmp_path / "means.nc")
    assert ("output.sampling" in process.stderr) == has_warning
    assert (log_path.stat().st_size >= step_count) == (has_warning or bool(output))
