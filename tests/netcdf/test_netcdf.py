"""The real-input examples, and their results as xarray and cdo read them."""

import subprocess

import numpy as np
import pytest
import xarray
from support.harness import REPOSITORY


@pytest.fixture(scope="module", params=["north_atlantic", "north_pacific"])
def run_id(cluster, request):
    return cluster.complete_run(REPOSITORY / "examples" / f"{request.param}.toml")


@pytest.fixture(scope="module")
def result_path(cluster, run_id, tmp_path_factory):
    path = tmp_path_factory.mktemp("result") / "result.nc"
    cluster.run("fetch", run_id, "--output", path)
    return path


def test_example_is_within_its_bound_of_serial_solve(cluster, run_id):
    report = cluster.read_json("verify", run_id, "--serial")
    assert report["true_error"] <= report["error_bound"] <= 1e-3


def test_xarray_reads_coordinates_mask_and_certificate(cluster, run_id, result_path):
    events = cluster.get_accepted_events(run_id)
    with xarray.open_dataset(result_path) as result:
        assert result.temperature.dims == ("time", "depth", "latitude", "longitude")
        assert (result.temperature.notnull() == result.sea_mask).all()
        assert result.time.dt.month[0] == 1
        assert result.result_status == "complete"
        assert list(result.slice_sha256) == [event["sha256"] for event in events]
        assert list(result.slice_error_bound) == [event["error_bound"] for event in events]


def test_surface_is_coldest_at_end_of_northern_winter(result_path):
    with xarray.open_dataset(result_path) as result:
        surface = result.temperature.isel(depth=0).mean(("latitude", "longitude"))
        assert surface.idxmin("time").dt.month in (3, 4)


def test_cdo_computes_area_mean_without_warning(result_path):
    operators = ["-outputf,%.6f", "-fldmean", "-sellevidx,1", "-selname,temperature"]
    process = subprocess.run(
        ["cdo", "-s", *operators, result_path], capture_output=True, text=True, check=True
    )
    assert "Warning" not in process.stderr
    with xarray.open_dataset(result_path) as result:
        surface = result.temperature.isel(depth=0).weighted(np.cos(np.deg2rad(result.latitude)))
        expected = surface.mean(("latitude", "longitude")).values
    assert [float(line) for line in process.stdout.split()] == pytest.approx(expected, abs=1e-3)
