"""Input files that the checks of stamps, histories and land values misread or refuse."""

from pathlib import Path

import numpy as np
import pytest
import xarray
from support.harness import Client, Cluster, write_job
from support.netcdf_files import (
    STILL_LAYER,
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_flux,
    read_initial_state,
    write_basin,
    write_flux,
)
from support.scenarios import assert_promise, known_issue

HOUR = np.timedelta64(1, "h")


def read_start_date(directory: Path, dataset: xarray.Dataset, **keys: object) -> str:
    """Returns the date of step 0, or the refusal."""
    path = directory / "input.nc"
    dataset.to_netcdf(path)
    model = {"dt_s": 1, "inputs": {"initial_temperature": make_input(**keys)}}
    job_path = write_job(directory / "job.toml", steps=1, slices=1, model=model)
    process = Client().run("inputs", job_path, exit_code=None)
    if process.returncode == 2:
        return process.stdout + process.stderr
    return str(read_initial_state(directory, dataset, keys)[0].time.values[0])[:10]


@known_issue("input-310")
def test_energy_of_longer_forecast_steps_is_not_doubled(tmp_path: Path) -> None:
    solver = CommandSolver(tmp_path)
    hours = np.r_[3:145:3, 150:241:6]
    dataset = make_records(
        np.datetime64("2019-01-01") + hours * HOUR,
        360000 * np.diff(hours, prepend=0),
        units="J m-2",
        positive="down",
        cell_methods="time: sum",
    )
    inputs = write_flux(solver, dataset, time_stamp="end", period_s="interval", max_gap_days=1)
    model = STILL_LAYER | {"start_date": "2019-01-09", "inputs": inputs}
    job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
    if Client().run("inputs", job_path, exit_code=None).returncode != 2:
        flux = read_flux(solver, inputs, "2019-01-09")[0]
        assert_promise(flux == 100, flux)


@known_issue("input-311")
def test_land_in_a_coastal_cell_is_no_flux_of_zero(tmp_path: Path) -> None:
    solver = CommandSolver(tmp_path)
    axes = {"lat": np.arange(40.0, 44), "lon": np.arange(10.0, 22)}
    values = np.zeros((4, 1)) + 80 + 45 * (axes["lon"] - 13)

    def read_coastal_flux(land: float) -> float:
        dataset = make_dataset(np.where(axes["lon"] < 13, land, values), **axes)
        flux = solver.write_input(dataset, units="W/m2", positive="down", land_value=0)
        inputs = write_basin(solver, np.where(axes["lon"] < 12, np.nan, 10), **axes)
        return float(read_flux(solver, inputs | {"surface_heat_flux": flux})[2])

    expected, actual = read_coastal_flux(np.nan), read_coastal_flux(0)
    assert expected == 80
    assert_promise(actual == expected, actual)


@known_issue("input-312")
@pytest.mark.parametrize(
    ("stamp", "history"),
    [
        ("2002-05-17", "ncra t_200101.nc t_200201.nc t_200401.nc input.nc"),
        ("2001-07-17", "ncra all.nc input.nc\nncrcat t_200101.nc t_200201.nc all.nc"),
        ("2001-07-17", "ncra --output=input.nc t_200101.nc t_200201.nc"),
    ],
    ids=["absent_year", "ncrcat", "output_option"],
)
def test_mean_of_januaries_starts_in_january(tmp_path: Path, stamp: str, history: str) -> None:
    dataset = make_records([stamp], [10]).assign_attrs(history=history)
    outcome = read_start_date(tmp_path, dataset, convention="monthly-means")
    assert_promise("start_date" in outcome or outcome[5:7] == "01", outcome)


@known_issue("input-313")
def test_partial_last_month_keeps_the_initial_date(tmp_path: Path) -> None:
    limits = np.arange("2001-01", "2002-04", dtype="datetime64[M]").astype("datetime64[h]")

    def read_march_date(absent_day_count: int) -> str:
        stamps = limits[:-1] + np.diff(limits) // 2
        stamps[-1] -= 12 * absent_day_count * HOUR
        dataset = make_records(stamps, [10] * 14).assign_attrs(history="ncra days.nc month.nc")
        return read_start_date(tmp_path, dataset, time_index=2, convention="monthly-means")

    assert read_march_date(0) == "2001-03-16"
    outcome = read_march_date(10)
    assert_promise(outcome == "2001-03-16", outcome)


@known_issue("input-314")
def test_annual_mean_of_a_region_needs_no_start_date(tmp_path: Path) -> None:
    attributes = {"units": "days since 0001-01-01", "calendar": "noleap", "modulo": " "}
    dataset = make_dataset(10).assign(time=((), 182.6, attributes))
    dataset.thetao.attrs["cell_methods"] = "time: mean"
    history = "ncwa -a time region.nc input.nc"
    assert read_start_date(tmp_path, dataset.assign_attrs(history=history)) == "0001-01-01"
    history += "\nncks -d lat,40.,41. globe.nc region.nc"
    outcome = read_start_date(tmp_path, dataset.assign_attrs(history=history))
    assert_promise(outcome == "0001-01-01", outcome)


@known_issue("input-315")
def test_repeated_import_records_max_dry_fraction(cluster: Cluster, tmp_path: Path) -> None:
    axes = {"lat": np.arange(40.0, 44), "lon": np.arange(10.0, 18)}
    dataset = make_dataset(np.where(axes["lon"] < 11, np.nan, 10), **axes)
    dataset["deptho"] = (("lat", "lon"), np.full((4, 8), 10.0), {"units": "m"})
    dataset.to_netcdf(tmp_path / "input.nc")

    def write_inputs(**inputs: object) -> Path:
        model = {"dt_s": 1, "region": {"levels_m": [5]}, "inputs": inputs}
        return write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)

    names = ["dry-fraction-floor", "dry-fraction-state"]
    cluster.run(
        "input", "import", write_inputs(bathymetry=make_input("deptho")), "--name", names[0]
    )
    job_path = write_inputs(initial_temperature=make_input())
    cluster.run("input", "import", job_path, "--name", names[1])
    job_path = write_inputs(initial_temperature=make_input(max_dry_fraction=0.5))
    if cluster.run("input", "import", job_path, "--name", names[1], exit_code=None).returncode == 0:
        job_path = write_inputs(data_set=names)
        process = cluster.run("serial", job_path, "--output", tmp_path / "out.nc", exit_code=None)
        assert process.returncode == 0 or "max_dry_fraction=0," in process.stderr, process.stderr
        assert_promise(process.returncode == 0, process.stderr)
