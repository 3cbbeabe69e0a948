"""A state is continued only with the clock and the fields that produced it, from any client."""

import numpy as np
import pytest
import xarray
from support.harness import SLOW_JOB, SMALL_JOB, Client, read_state, write_job
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model
from support.netcdf_files import make_input, make_records

JOB = SMALL_JOB | {"steps": 400, "slices": 4, "tolerance": 0}
STEP_DURATION_KEY = 'info->step_duration_s = config->get_number(config, "dt_s", 3600, 1, 1e6);'


@pytest.fixture(scope="module")
def raw_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("raw")


@pytest.fixture(scope="module")
def first_id(cluster, raw_directory):
    run_id = cluster.complete_run(write_job(raw_directory / "job.toml", **JOB))
    cluster.run("fetch", run_id, "--raw", raw_directory, "--restart", raw_directory / "restart.nc")
    return run_id


@pytest.fixture
def make_http_job(cluster, first_id, raw_directory):
    def make_document(slice_index=3, offset=0, model=None, **keys):
        """A continuation from the output of a slice, with `offset` added to its values."""
        model = JOB["model"] | (model or {})
        if slice_index is not None:
            state = np.array(read_state(raw_directory / f"slice_{slice_index:05}.f64"))
            model["inputs"] = {"initial_state": cluster.upload_array(state + offset)}
        return JOB | {"predecessor_run_id": first_id, "first_step": 400, "model": model} | keys

    return make_document


@pytest.mark.parametrize(
    ("keys", "expected_message"),
    [
        ({"slice_index": None}, "no model.inputs.initial_state"),
        ({"slice_index": 0, "inherited_error_bound": 0}, "slice_index=0"),
        ({"offset": 0.1}, "inherited_error_bound"),
        ({"first_step": 0}, "first_step=0"),
        ({"first_step": 399}, "inherited_error_bound"),
        ({"model": {"dt_s": 300}}, "clock would jump by -120000 s"),
        ({"model": {"dt_s": 300}, "awaits_predecessor": True}, "clock"),
        ({"model": {"start_date": "2021-07-16"}}, "clock"),
        ({"model": {"dx_m": 12345}}, "grid"),
        ({"model": {"grid": [12, 16, 6]}}, "shape"),
    ],
)
def test_node_refuses_a_discontinuity(cluster, make_http_job, keys, expected_message):
    response = cluster.post_job(make_http_job(**keys))
    assert response.status == 400
    assert expected_message in response.body["error"]["message"]


@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"slice_index": 1, "first_step": 200},
        {"offset": 0.1, "inherited_error_bound": 0.1},
        {"model": {"dt_s": 300, "time_offset_s": 120000}},
    ],
)
def test_node_accepts_a_continuous_job(cluster, make_http_job, keys):
    status = cluster.read_json("wait", cluster.submit_by_http(make_http_job(**keys)))
    assert status["error_bound"] == pytest.approx(keys.get("inherited_error_bound", 0))


def test_node_checks_the_clock_for_a_client_without_the_plugin(
    start_cluster, make_job, model_directory, model_environment
):
    compile_slab_plugin(model_directory, create_body=STEP_DURATION_KEY)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.complete_run(make_job(**SLAB_JOB))
    job_path = make_job(**SLAB_JOB | {"model": {"dt_s": 900}}, continue_from=run_id)
    for command in ("submit", "plan"):
        assert "clock" in Client(cluster.config_path).run(command, job_path, exit_code=2).stderr
    assert "model.dt_s" in cluster.run("serial", job_path, "--step", 9, exit_code=2).stderr


def test_new_model_version_with_other_variables_is_refused(
    start_cluster, make_job, model_directory, model_environment
):
    write_slab_python_model(model_directory)
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    path = model_directory / "slab.model.py"
    path.write_text(path.read_text().replace('"heat"', '"salt"').replace('"1"', '"2"'))
    job_path = make_job(**SLAB_JOB | {"model": {"source": str(path)}}, continue_from=first_id)
    for command in (["submit"], ["serial", "--step", 9]):
        assert "variables" in cluster.run(*command, job_path, exit_code=2).stderr


def test_queued_run_is_checked_again_at_its_start(
    start_cluster, make_job, model_directory, model_environment
):
    body = 'info->step_duration_s = config->get_input(config, "initial_state") ? 900 : 3600;'
    compile_slab_plugin(model_directory, create_body=body)
    cluster = start_cluster(2, environment=model_environment)
    keys = {"predecessor_run_id": cluster.complete_run(make_job(**SLAB_JOB)), "first_step": 8}
    run_id = cluster.submit_by_http(SLAB_JOB | keys | {"awaits_predecessor": True})
    error = cluster.wait_for_state(run_id, "complete", "failed")["error"]
    assert error["code"] == "invalid_continuation"
    assert "clock" in error["message"]


def test_continuation_of_an_active_run_is_checked_at_submission(cluster):
    run_id = cluster.submit_by_http(JOB | SLOW_JOB)
    keys = {"predecessor_run_id": run_id, "first_step": 5000, "awaits_predecessor": True}
    response = cluster.post_job(JOB | keys | {"model": {"grid": [16, 12, 7]}})
    cluster.run("cancel", run_id)
    assert response.status == 400


@pytest.mark.usefixtures("first_id")
@pytest.mark.parametrize(
    ("model", "expected_message"),
    [
        ({"start_date": "2021-07-16"}, "clock"),
        ({"time_offset_s": 60}, "clock"),
        ({"dx_m": 12345}, "grid"),
    ],
)
def test_restart_file_is_checked(cluster, make_job, raw_directory, model, expected_message):
    source = {"path": str(raw_directory / "restart.nc")}
    job_path = make_job(**JOB | {"model": JOB["model"] | model}, continue_from=source)
    for command in (["submit"], ["run", "--in-process"], ["serial", "--step", 401]):
        assert expected_message in cluster.run(*command, job_path, exit_code=2).stderr


def test_each_restart_file_of_a_chain_has_the_clock_of_its_run(
    cluster, first_id, make_job, tmp_path
):
    run_id = cluster.complete_run(
        make_job(**JOB | {"model": {"dt_s": 300}}, continue_from=first_id)
    )
    cases = [(399, 600, 239400), (400, 600, 240000), (401, 300, 240300), (800, 300, 360000)]
    for step, dt_s, time_s in cases:
        cluster.run("fetch", run_id, "--chain", "--step", step, "--restart", tmp_path / "state.nc")
        job_path = make_job(continue_from={"path": "state.nc"})
        cluster.run("serial", job_path, "--step", step + 1, "--output", tmp_path / "result.nc")
        result = xarray.load_dataset(tmp_path / "result.nc", decode_times=False)
        assert result.time.item() == time_s + dt_s


@pytest.mark.parametrize("first_step", [0, 144])
def test_restart_file_keeps_the_default_start_date(client, make_job, tmp_path, first_step):
    dataset = make_records(["2021-07-16"], [20], cell_methods="time: point")
    dataset.to_netcdf(tmp_path / "input.nc")
    job = JOB | {"model": {"inputs": {"initial_temperature": make_input(convention="instants")}}}
    clock = {"start_date": "0001-01-01"} if first_step else {}
    first_path = make_job(**job | {"model": job["model"] | clock}, first_step=first_step)
    path = client.read_json(
        "serial", first_path, "--step", 200, "--raw", tmp_path, "--restart", tmp_path / "restart.nc"
    )["path"]
    job_path = make_job(**job, continue_from={"path": "restart.nc"})
    expected = client.read_json("serial", first_path, "--step", 400)
    assert client.read_json("serial", job_path, "--step", 400)["sha256"] == expected["sha256"]

    source = {"path": path, "step": 200, "new_chain": True}
    job_path = make_job(**job, continue_from=source)
    assert "model.start_date" in client.run("serial", job_path, "--step", 400, exit_code=2).stderr


def test_slots_per_solve_is_inherited(
    start_cluster, make_job, model_directory, model_environment, tmp_path
):
    compile_slab_plugin(
        model_directory,
        header="static int slot_count;",
        create_body="slot_count = config->slots_per_solve;",
        fine_body="state[0] += slot_count * step_count;",
    )
    cluster = start_cluster(2, "--solve-slots", 2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB, slots_per_solve=2))
    cluster.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
    for source in (first_id, {"path": "restart.nc"}):
        run_id = cluster.complete_run(make_job(**SLAB_JOB, continue_from=source))
        cluster.run("fetch", run_id, "--raw", tmp_path / run_id)
        assert read_state(tmp_path / run_id / "slice_00003.f64")[0] == 32
