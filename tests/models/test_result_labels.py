"""A result is labelled only with the clock and the fields of the model that computed it."""

import sys

import pytest
import xarray
from support.harness import Client
from support.model_builders import SLAB_JOB, compile_slab_plugin

MODEL = """
import numpy as np

LENGTH = 10


class Model:
    version = "1"
    step_duration_s = 60

    def __init__(self, config):
        config.add_coordinate("x", 5 * np.arange(LENGTH), units="m")
        for name in ("temperature", "salinity"):
            config.add_variable(name, {"x": LENGTH})

    def get_initial_state(self):
        return {"temperature": np.full(LENGTH, 10.0), "salinity": np.full(LENGTH, 35.0)}

    def advance_fine(self, state, first_step_index, step_count):
        return state
"""


def install_model(directory, source):
    (directory / "column.model.py").write_text(source)
    return {"PARAREAL_MODEL_DIRECTORY": directory, "PARAREAL_PYTHON": sys.executable}


@pytest.fixture
def fetch_with_edit(start_cluster, tmp_path_factory):
    cluster = start_cluster(2, environment=install_model(tmp_path_factory.mktemp("models"), MODEL))
    run_id = cluster.submit_by_http({"steps": 120, "slices": 2, "model": {"name": "column"}})
    cluster.run("wait", run_id)

    def fetch_run(edit, *options, exit_code=0):
        environment = install_model(tmp_path_factory.mktemp("models"), MODEL.replace(*edit))
        client = Client(cluster.config_path, environment)
        return client.run("fetch", run_id, *options, exit_code=exit_code).stderr

    return fetch_run


@pytest.mark.parametrize(
    ("edit", "expected_message"),
    [
        (("= 60", "= 30"), "step duration"),
        (('"temperature", "salinity"', '"salinity", "temperature"'), "order of the variables"),
        (("5 *", "6 *"), "grid coordinates"),
        (("LENGTH = 10", "LENGTH = 20"), "size of the state"),
    ],
)
def test_edited_model_labels_no_result(fetch_with_edit, tmp_path, edit, expected_message):
    options = ["--output", tmp_path / "result.nc", "--region", "x_index=0:9"]
    assert expected_message in fetch_with_edit(edit, *options, exit_code=2)
    assert not (tmp_path / "result.nc").exists()
    fetch_with_edit(edit, "--raw", tmp_path)


def test_model_with_a_longer_state_solves_no_step(fetch_with_edit):
    edit = ("LENGTH = 10", "LENGTH = 20")
    assert "size of the state" in fetch_with_edit(edit, "--step", 119, exit_code=2)


def test_edit_that_keeps_the_labels_is_accepted(fetch_with_edit, tmp_path):
    fetch_with_edit(("= 60", "= 60.0"), "--output", tmp_path / "result.nc")
    result = xarray.load_dataset(tmp_path / "result.nc", decode_times=False)
    assert result.time.values.tolist() == [3600, 7200]


def test_in_process_result_has_its_method_and_certificates(client, make_job, tmp_path):
    status = client.read_json("run", "--in-process", make_job(), "--output", tmp_path)
    result = xarray.load_dataset(status["output"], decode_times=False)
    assert result.method == "parareal"
    assert result.slice_error_bound.max() == status["error_bound"] > 0


def test_chain_of_a_plugin_reads_no_freed_problem(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    compile_slab_plugin(model_directory)
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB, output={"snapshots": 2}))
    same_id, other_id = (
        cluster.complete_run(
            make_job(**SLAB_JOB, continue_from=first_id, output={"snapshots": count})
        )
        for count in (2, 4)
    )
    # glibc then overwrites all freed memory.
    cluster.environment["GLIBC_TUNABLES"] = "glibc.malloc.tcache_count=0:glibc.malloc.perturb=165"
    options = ["--chain", "--output", tmp_path / "chain.nc"]
    cluster.run("fetch", same_id, *options)
    assert (
        "output.snapshots differs" in cluster.run("fetch", other_id, *options, exit_code=2).stderr
    )
