"""Valid inputs that the checks of stamps and histories refuse or misdate."""

from pathlib import Path

import numpy as np
import pytest
import xarray
from support.harness import Client, write_job
from support.netcdf_files import (
    STILL_LAYER,
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_flux,
    read_initial_state,
    write_flux,
)
from support.scenarios import assert_promise, known_issue

HOUR = np.timedelta64(1, "h")


def read_start_date(directory: Path, dataset: xarray.Dataset, **keys: object) -> str:
    """Returns the date of step 0, or the refusal."""
    dataset.to_netcdf(directory / "input.nc")
    model = {"dt_s": 1, "inputs": {"initial_temperature": make_input(**keys)}}
    job_path = write_job(directory / "job.toml", steps=1, slices=1, model=model)
    process = Client().run("inputs", job_path, exit_code=None)
    if process.returncode == 2:
        return process.stdout + process.stderr
    return str(read_initial_state(directory, dataset, keys)[0].time.values[0])[:10]


@known_issue("input-360")
@pytest.mark.parametrize(
    "keys",
    [
        {"convention": "era5-hourly-flux"},
        {"time_stamp": "end", "period_s": 3600, "positive": "down"},
    ],
    ids=["convention", "period_s"],
)
def test_stated_period_applies_to_last_records_between_gaps(
    tmp_path: Path, keys: dict[str, object]
) -> None:
    solver = CommandSolver(tmp_path)

    def write_energy(hours: np.ndarray) -> dict[str, object]:
        stamps = np.datetime64("2019-01-01") + hours * HOUR
        dataset = make_records(stamps, [360000] * len(hours), units="J m-2")
        return write_flux(solver, dataset, max_gap_days=1, **keys)

    assert read_flux(solver, write_energy(np.r_[1:200, 201, 203]), "2019-01-04")[0] == 100
    inputs = write_energy(np.r_[1:200, 201, 203, 205])
    model = STILL_LAYER | {"start_date": "2019-01-04", "inputs": inputs}
    job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
    process = Client().run("inputs", job_path, exit_code=None)
    assert_promise(process.returncode == 0, process.stdout + process.stderr)
    assert read_flux(solver, inputs, "2019-01-04")[0] == 100


@known_issue("input-361")
def test_annual_mean_with_a_renamed_dimension_needs_no_start_date(tmp_path: Path) -> None:
    attributes = {"units": "days since 0001-01-01", "calendar": "noleap", "modulo": " "}
    dataset = make_dataset(10).assign(time=((), 182.6, attributes))
    dataset.thetao.attrs["cell_methods"] = "time: mean"
    history = "ncwa -a time months.nc input.nc"
    assert read_start_date(tmp_path, dataset.assign_attrs(history=history)) == "0001-01-01"
    history = f"ncrename -d XAX,lon -v XAX,lon input.nc\n{history}"
    outcome = read_start_date(tmp_path, dataset.assign_attrs(history=history))
    assert_promise(outcome == "0001-01-01", outcome)


@known_issue("input-362")
@pytest.mark.parametrize(
    ("history", "option", "replacement"),
    [
        (
            "ncra -O all.nc input.nc\nncrcat t_200001.nc t_200101.nc all.nc",
            "-O",
            "-d lat,40.,41.",
        ),
        ("ncra v20200315_2000.nc v20200315_2001.nc input.nc", "20200315", "20200101"),
    ],
    ids=["regional_mean", "year_within_version"],
)
def test_mean_of_two_januaries_does_not_start_in_july(
    tmp_path: Path, history: str, option: str, replacement: str
) -> None:
    def read_outcome(commands: str) -> str:
        dataset = make_records(["2000-07-17"], [10]).assign_attrs(history=commands)
        return read_start_date(tmp_path, dataset, convention="monthly-means")

    assert "start_date" in read_outcome(history)
    outcome = read_outcome(history.replace(option, replacement))
    assert_promise("start_date" in outcome or outcome[5:7] == "01", outcome)


@known_issue("input-363")
def test_numbered_files_are_not_taken_for_years(tmp_path: Path) -> None:
    def read_outcome(first_number: int) -> str:
        history = f"ncra his_{first_number}.nc his_{first_number + 1}.nc input.nc"
        dataset = make_records(["2019-01-15T12"], [10]).assign_attrs(history=history)
        return read_start_date(tmp_path, dataset, convention="daily-means")

    assert read_outcome(1720) == "2019-01-15"
    outcome = read_outcome(1820)
    assert_promise(outcome == "2019-01-15", outcome)
