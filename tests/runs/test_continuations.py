"""Each [model] key or input that a continuation overrides takes effect or is refused by name."""

import netCDF4
import pytest
from support.harness import write_job

DATA_DIRECTORY = "/usr/share/ferret-vis/data"
SHORT_JOB = {"steps": 288, "slices": 2, "tolerance": 0}
TEMPERATURE = {"path": f"{DATA_DIRECTORY}/levitus_climatology.cdf", "variable": "TEMP"}
RELIEF = {"path": f"{DATA_DIRECTORY}/etopo20.cdf", "variable": "ROSE"}
JANUARY = {"path": f"{DATA_DIRECTORY}/coads_climatology.cdf", "variable": "SST", "time_index": 0}
JULY = JANUARY | {"time_index": 6}
REGION = {"longitude": [-20, -6], "latitude": [36, 44], "max_depth_m": 40}
MODELS = {
    "generated": {"grid": [8, 8, 4]},
    "real": {
        "region": REGION,
        "inputs": {"initial_temperature": TEMPERATURE, "surface_temperature": JANUARY},
    },
    "plugin": {"name": "soil-heat", "layers": 20},
}


@pytest.fixture(scope="module")
def run_ids(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("job") / "job.toml"
    return {
        name: cluster.complete_run(write_job(path, **SHORT_JOB, model=model))
        for name, model in MODELS.items()
    }


@pytest.fixture
def continue_run(cluster, make_job, tmp_path):
    def run_job(run_id, model, **keys):
        """Returns the new run's ID and the variables of its result."""
        job_path = make_job(**SHORT_JOB | keys, continue_from=run_id, model=model)
        status = cluster.read_json("run", job_path, "--output", tmp_path)
        with netCDF4.Dataset(status["output"]) as dataset:
            return status["run_id"], {name: dataset[name][:] for name in dataset.variables}

    return run_job


def test_replaced_input_keeps_the_grid_and_the_other_inputs(run_ids, continue_run):
    _, unchanged = continue_run(run_ids["real"], {})
    for model in (MODELS["real"], {"inputs": {"surface_temperature": JANUARY}}):
        _, repeated = continue_run(run_ids["real"], model)
        assert (repeated["temperature"] == unchanged["temperature"]).all()
    _, replaced = continue_run(run_ids["real"], {"inputs": {"surface_temperature": JULY}})
    for name in ("sea_mask", "depth", "latitude", "longitude"):
        assert (replaced[name] == unchanged[name]).all()
    assert replaced["ocean_heat_content"][-1] > unchanged["ocean_heat_content"][-1]


def test_changed_step_duration_keeps_the_clock_and_the_forcing(run_ids, continue_run):
    summer_id, _ = continue_run(run_ids["generated"], {}, steps=198 * 144)
    _, unchanged = continue_run(summer_id, {}, steps=1440)
    halved_id, halved = continue_run(summer_id, {"dt_s": 300}, steps=2880)
    assert halved["time"][-1] == unchanged["time"][-1] == 210 * 86400
    assert abs(halved["temperature"] - unchanged["temperature"]).max() < 0.01
    _, restored = continue_run(halved_id, {"dt_s": 600})
    assert restored["time"][-1] == 212 * 86400


def test_plugin_key_that_keeps_the_axes_takes_effect(run_ids, continue_run):
    _, unchanged = continue_run(run_ids["plugin"], {})
    _, changed = continue_run(run_ids["plugin"], {"diffusivity_m2_s": 1e-6})
    assert (changed["time"] == unchanged["time"]).all()
    assert (changed["state"] != unchanged["state"]).any()


@pytest.mark.parametrize(
    ("run_name", "model", "expected_key"),
    [
        ("generated", {"name": "cooling"}, "name"),
        ("generated", {"grid": [4, 16, 4]}, "grid"),
        ("generated", {"dx_m": 12345}, "dx_m"),
        ("generated", {"depth_m": 123}, "depth_m"),
        ("generated", {"seed": 99}, "seed"),
        ("generated", {"start_date": "2021-07-16"}, "start_date"),
        ("generated", {"time_offset_s": 60}, "time_offset_s"),
        (
            "generated",
            {"region": {"latitude": [36, 44]}, "inputs": {"surface_temperature": JULY}},
            "inputs",
        ),
        ("real", {"inputs": {"bathymetry": RELIEF}}, "inputs.bathymetry"),
        ("real", MODELS["real"] | {"region": REGION | {"max_depth_m": 20}}, "region"),
        ("plugin", {"layers": 30}, "layers"),
        ("plugin", {"inputs": {"initial_state": RELIEF}}, "inputs.initial_state"),
    ],
)
def test_change_of_grid_or_clock_is_refused_by_name(
    cluster, run_ids, make_job, run_name, model, expected_key
):
    job_path = make_job(**SHORT_JOB, continue_from=run_ids[run_name], model=model)
    assert f"model.{expected_key}" in cluster.run("submit", job_path, exit_code=2).stderr
