"""The axes of an ensemble's file."""

import numpy as np
import pytest
import xarray
from support.command_models import write_command_job

# A two-step scheme, whose state holds the last two steps.
MODEL_SOURCE = """
import numpy as np

class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("temperature", {"step": 2, "x": 3})

    def get_initial_state(self):
        return {"temperature": np.zeros((2, 3))}

    def advance_fine(self, state, first_step_index, step_count):
        return {"temperature": state["temperature"] + step_count}
"""


def test_ensemble_with_a_dimension_named_step_is_fetched(
    start_cluster, model_directory, model_environment, tmp_path
):
    (model_directory / "multistep.model.py").write_text(MODEL_SOURCE)
    cluster = start_cluster(2, environment=model_environment)
    ensemble = {"perturbation": {"count": 2, "amplitude": 0.1}}
    job = {"steps": 8, "slices": 2, "model": {"name": "multistep"}, "ensemble": ensemble}
    cluster.run("run", write_command_job(tmp_path / "study.toml", job))
    cluster.run("fetch", "--ensemble", "study", "--output", tmp_path / "study.nc")
    result = xarray.load_dataset(tmp_path / "study.nc")
    assert result.temperature.dims == ("member", "time", "step_", "x")


@pytest.mark.parametrize("has_means", [False, True], ids=["states", "means"])
def test_members_with_different_steps_share_equal_times(cluster, tmp_path, has_means):
    values = {"steps": [30, 10], "model": {"dt_s": [0.1, 0.3]}}
    if has_means:
        values["output"] = {"means": [3, 1], "sampling": [1, 1]}
    job = {"slices": 10, "model": {"grid": [8, 6, 3]}, "ensemble": {"values": values}}
    status, _ = cluster.read_json_lines("run", write_command_job(tmp_path / "study.toml", job))
    options = ["--ensemble", status["ensemble"]["ensemble_id"], "--output", tmp_path / "study.nc"]
    cluster.run("fetch", *options)
    result = xarray.load_dataset(tmp_path / "study.nc", decode_times=False)
    assert result.sizes["time"] == 10 and np.isfinite(result.ocean_heat_content).all()


def test_ensemble_without_a_members_step_is_partial(cluster, make_job, tmp_path):
    job_path = make_job(slices=4, ensemble={"values": {"steps": [40, 80]}})
    status, _ = cluster.read_json_lines("run", job_path)
    options = ["--ensemble", status["ensemble"]["ensemble_id"], "--output", tmp_path / "study.nc"]
    for step_index, expected_status in ((40, "complete"), (60, "partial")):
        cluster.run("fetch", *options, "--partial", "--step", step_index)
        assert xarray.load_dataset(tmp_path / "study.nc").result_status == expected_status
