"""A continuation converts its input files as the first run of its chain would."""

import json

import numpy as np
import pytest
import xarray
from support.harness import write_job
from support.netcdf_files import make_dataset, make_input

JOB = {"steps": 144, "slices": 2, "tolerance": 0}
REGION = {
    "longitude": [-164, -152],
    "latitude": [16, 26],
    "resolution_degrees": 1,
    "max_depth_m": 65,
}
TEMPERATURE = {"initial_temperature": make_input()}
BATHYMETRY = {"bathymetry": make_input("elevation")}
FORCING = {
    "surface_temperature": make_input("sst", missing_value=0),
    "surface_heat_flux": make_input("flux", land_value=0),
}
MODEL = {"region": REGION, "inputs": TEMPERATURE | BATHYMETRY | FORCING}


@pytest.fixture(scope="module")
def job_path(tmp_path_factory):
    """Lies beside a file that has zeros on islands, which are smaller than the model's cells."""
    is_land = np.zeros((40, 48), bool)
    is_land[16:18, 20:23] = is_land[21:23, 13:15] = True
    dataset = make_dataset(
        np.where(is_land, np.nan, 25),
        depth=[5.0, 20, 50],
        lat=np.arange(16.125, 26, 0.25),
        lon=np.arange(-163.875, -152, 0.25),
    )
    for name, land_value, water_value, attributes in (
        ("elevation", 500, -4000, {"units": "m", "positive": "up"}),
        ("sst", 0, 26, {"units": "degC"}),
        ("half_sst", np.nan, np.where(np.arange(48) < 24, 26, np.nan), {"units": "degC"}),
        ("flux", 0, 150, {"units": "W m-2", "positive": "down"}),
        ("masked_flux", np.nan, 1, {"units": "W m-2", "positive": "down"}),
    ):
        values = np.where(is_land, land_value, water_value).astype(float)
        dataset[name] = (("lat", "lon"), values, attributes)
    dataset.masked_flux[30, 35] = 0
    directory = tmp_path_factory.mktemp("islands")
    dataset.to_netcdf(directory / "input.nc")
    return directory / "job.toml"


@pytest.fixture(scope="module")
def first_id(cluster, job_path):
    return cluster.complete_run(write_job(job_path, **JOB, model=MODEL))


@pytest.fixture(scope="module")
def expected_sha256(cluster, job_path):
    write_job(job_path, **JOB | {"steps": 288}, model=MODEL)
    return cluster.read_json("serial", job_path, "--step", 288)["sha256"]


def compute_final_digest(cluster, job_path, predecessor_id, model):
    write_job(job_path, **JOB, continue_from=predecessor_id, model=model)
    return cluster.get_accepted_events(cluster.complete_run(job_path))[-1]["sha256"]


@pytest.mark.parametrize(
    "model",
    [
        {"inputs": FORCING},
        {"inputs": FORCING | BATHYMETRY},
        {"inputs": FORCING, "region": REGION},
        {"inputs": FORCING | TEMPERATURE, "region": REGION},
        MODEL,
    ],
)
def test_repeated_forcing_gives_the_bits_of_one_run(
    cluster, job_path, first_id, expected_sha256, model
):
    assert compute_final_digest(cluster, job_path, first_id, model) == expected_sha256


def test_other_layer_edges_are_refused(cluster, job_path, first_id):
    model = {"region": REGION | {"layer_edges_m": [0, 10, 30, 65]}, "inputs": FORCING}
    write_job(job_path, **JOB, continue_from=first_id, model=model)
    assert "would change the grid" in cluster.run("submit", job_path, exit_code=2).stderr


def test_missing_values_are_refused_with_a_repeated_region(cluster, job_path, first_id):
    model = {"region": REGION, "inputs": {"surface_temperature": make_input("half_sst")}}
    write_job(job_path, **JOB, continue_from=first_id, model=model)
    assert "allow_missing" in cluster.run("submit", job_path, exit_code=2).stderr


def test_zeros_are_ambiguous_after_a_run_without_wet_fractions(
    cluster, job_path, first_id, expected_sha256, tmp_path
):
    cluster.run("fetch", first_id, "--output", tmp_path / "first.nc")
    job = json.loads(xarray.load_dataset(tmp_path / "first.nc").job)
    job["model"]["inputs"].pop("wet_fraction", None)
    cluster.make_client(0).run("plan", write_job(job_path, **JOB, model=MODEL))  # Uploads them.
    run_id = cluster.submit_by_http(job)
    write_job(job_path, **JOB, continue_from=run_id, model={"inputs": FORCING})
    assert "missing_value" in cluster.run("submit", job_path, exit_code=2).stderr
    declared_forcing = FORCING | {"surface_heat_flux": make_input("flux", missing_value=0)}
    for inputs in (declared_forcing, FORCING | BATHYMETRY):
        actual_sha256 = compute_final_digest(cluster, job_path, run_id, {"inputs": inputs})
        assert actual_sha256 == expected_sha256

    # This variable marks land as missing, so its zero is data.
    inputs = {"surface_heat_flux": make_input("masked_flux")}
    actual_sha256 = compute_final_digest(cluster, job_path, run_id, {"inputs": inputs})
    assert actual_sha256 == compute_final_digest(cluster, job_path, first_id, {"inputs": inputs})
