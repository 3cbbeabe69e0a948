"""A result is labelled only with the clock and the fields of the model that computed it."""

import sys

import xarray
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


def test_edited_model_changes_no_label(start_cluster, model_directory, tmp_path):
    cluster = start_cluster(2, environment=install_model(model_directory, MODEL))
    run_id = cluster.submit_by_http({"steps": 120, "slices": 2, "model": {"name": "column"}})
    edited_source = MODEL
    for edit in [
        ("= 60", "= 30"),
        ('"temperature", "salinity"', '"salinity", "temperature"'),
        ("5 *", "6 *"),
        ("LENGTH = 10", "LENGTH = 20"),
    ]:
        edited_source = edited_source.replace(*edit)
    install_model(model_directory, edited_source)
    cluster.run("wait", run_id)
    for options, expected_times in [([], [3600, 7200]), (["--step", 119], [7140])]:
        cluster.run("fetch", run_id, "--output", tmp_path / "result.nc", *options)
        result = xarray.load_dataset(tmp_path / "result.nc", decode_times=False)
        assert result.time.values.tolist() == expected_times
        assert result.x.values.tolist() == list(range(0, 50, 5))
        assert (result.temperature == 10).all()
        assert (result.salinity == 35).all()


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
