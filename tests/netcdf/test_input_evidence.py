"""Uneven stamps, the commands in a history, and the keys of a repeated import."""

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
    write_flux,
)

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


@pytest.mark.parametrize("spacing_hours", [3, 6])
def test_energy_of_longer_forecast_steps_is_not_doubled(tmp_path: Path, spacing_hours: int) -> None:
    solver = CommandSolver(tmp_path)
    hours = np.r_[1:49, 50:81:2] * spacing_hours
    stamps = np.datetime64("2019-01-01") + hours * HOUR
    lengths = np.diff(hours, prepend=0)
    date = str(stamps[-8])[:10]

    def write_energy(bounds: list[np.ndarray] | None) -> dict[str, object]:
        attributes = {"units": "J m-2", "positive": "down", "cell_methods": "time: sum"}
        dataset = make_records(stamps, 360000 * lengths, bounds, **attributes)
        keys = {} if bounds else {"time_stamp": "end"}
        return write_flux(solver, dataset, period_s="interval", max_gap_days=1, **keys)

    model = STILL_LAYER | {"start_date": date, "inputs": write_energy(None)}
    job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
    process = Client().run("inputs", job_path, exit_code=2)
    assert "most have a spacing" in process.stdout + process.stderr
    inputs = write_energy([stamps - lengths * HOUR, stamps])
    assert read_flux(solver, inputs, date)[0] == pytest.approx(100)


def test_energy_beside_a_gap_needs_its_period_or_bounds(tmp_path: Path) -> None:
    solver = CommandSolver(tmp_path)
    attributes = {"units": "J m-2", "positive": "down"}

    def write_sums(days: np.ndarray, period_s: object) -> dict[str, object]:
        stamps = np.datetime64("2020-02-10") + days
        dataset = make_records(stamps, np.full(len(days), 100 * 86400), **attributes)
        return write_flux(solver, dataset, time_stamp="end", period_s=period_s, max_gap_days=8)

    days = np.r_[0:20, 26, 33, 40:60]
    model = STILL_LAYER | {"start_date": "2020-03-10", "inputs": write_sums(days, "interval")}
    job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
    process = Client().run("inputs", job_path, exit_code=2)
    assert "two readings" in process.stdout + process.stderr
    assert read_flux(solver, write_sums(days, 86400), "2020-03-10")[0] == pytest.approx(100)
    # A leap day is no gap.
    inputs = write_sums(np.arange(60), "interval")
    assert read_flux(solver, inputs, "2020-03-10")[0] == pytest.approx(100)
    stamps = np.datetime64("2020-02-10") + days
    lengths = np.diff(days, prepend=-1)
    dataset = make_records(stamps, 100 * 86400 * lengths, [stamps - lengths, stamps], **attributes)
    inputs = write_flux(solver, dataset, period_s="interval", max_gap_days=8)
    assert read_flux(solver, inputs, "2020-03-10")[0] == pytest.approx(100)


@pytest.mark.parametrize(
    ("stamp", "history"),
    [
        ("2002-05-17", "ncra t_200101.nc t_200201.nc t_200401.nc input.nc"),
        ("2001-07-17", "ncra all.nc input.nc\nncrcat t_200101.nc t_200201.nc all.nc"),
        ("2001-07-17", "ncwa -a time all.nc in.nc\ncdo mergetime t_200101.nc t_200201.nc all.nc"),
        ("2001-07-17", "ncra --output=input.nc t_200101.nc t_200201.nc"),
        (
            "2001-07-17",
            "ncra b.nc input.nc\nncks a.nc b.nc\nncrcat t_200101.nc t_200201.nc a.nc",
        ),
        ("2001-07-17", "ncra a.nc b.nc\nncrcat -d XAX,10.,20. t_200101.nc t_200201.nc a.nc"),
        ("2001-07-17", "ncra -d XAX,10.,20. a.nc b.nc\nncrcat t_200101.nc t_200201.nc a.nc"),
        ("2001-07-17", "ncra a.nc b.nc\ncdo select,name=thetao t_200101.nc t_200201.nc a.nc"),
        ("2000-07-17", "ncra v20200315_2000.nc v20200315_2001.nc input.nc"),
        ("2000-07-17", "ncra a.nc b.nc input.nc"),
        ("2004-07-02", "ncra -d time,0,9 januaries.nc input.nc"),
    ],
)
def test_mean_of_januaries_in_another_month_needs_start_date(
    tmp_path: Path, stamp: str, history: str
) -> None:
    dataset = make_records([stamp], [10]).assign_attrs(history=history)
    assert "start_date" in read_start_date(tmp_path, dataset, convention="monthly-means")


@pytest.mark.parametrize(
    "history",
    [
        "ncra t_200101.nc t_200301.nc input.nc",
        "ncra --output=input.nc t_200101.nc t_200201.nc t_200301.nc",
        "ncra -d time,365,395 all.nc input.nc\nncrcat t_2001.nc t_2002.nc all.nc",
        "ncra b.nc input.nc\ncdo selyear,2002 a.nc b.nc\nncrcat t_2001.nc t_2002.nc a.nc",
        "ncra t_20020116_1800.nc t_20020116_2100.nc input.nc",
        "ncra t_2002-01-16T1800.nc t_2002-01-16T1900.nc t_2002-01-16T2100.nc input.nc",
    ],
)
def test_mean_in_its_own_month_dates_the_initial_state(tmp_path: Path, history: str) -> None:
    dataset = make_records(["2002-01-16"], [10]).assign_attrs(history=history)
    assert read_start_date(tmp_path, dataset, convention="monthly-means") == "2002-01-16"


@pytest.mark.parametrize("absent_day_counts", [(0, 10), (20, 0), (12, 25)])
def test_partial_months_keep_the_initial_date(
    tmp_path: Path, absent_day_counts: tuple[int, int]
) -> None:
    limits = np.arange("2001-01", "2002-04", dtype="datetime64[M]").astype("datetime64[h]")
    limits[0] += 24 * absent_day_counts[0] * HOUR
    limits[-1] -= 24 * absent_day_counts[1] * HOUR
    stamps = limits[:-1] + np.diff(limits) // 2
    dataset = make_records(stamps, [10] * 14).assign_attrs(history="ncra days.nc month.nc")
    date = read_start_date(tmp_path, dataset, time_index=2, convention="monthly-means")
    assert date == "2001-03-16"


@pytest.mark.parametrize("month_count", [14, 24, 37, 48, 70])
@pytest.mark.parametrize("first_year", [2000, 2003])
def test_shifted_months_do_not_count_as_partial(
    tmp_path: Path, first_year: int, month_count: int
) -> None:
    months = np.datetime64(f"{first_year}-01") + np.arange(month_count + 1)
    limits_h = months.astype("datetime64[h]").astype(np.int64)
    centres_h = (limits_h[:-1] + limits_h[1:]) // 2
    stamps = [np.datetime64(int(centres_h[index::12].mean()), "h") for index in range(12)]
    dataset = make_records(stamps, [10] * 12).assign_attrs(history="ncra years.nc month.nc")
    outcome = read_start_date(tmp_path, dataset, time_index=0, convention="monthly-means")
    assert "start_date" in outcome


@pytest.mark.parametrize("option", ["-d ", "-d", "--dmn=", "--dimension "])
def test_only_a_selection_of_times_dates_an_annual_mean(tmp_path: Path, option: str) -> None:
    attributes = {"units": "days since 0001-01-01", "calendar": "noleap", "modulo": " "}
    dataset = make_dataset(10).assign(time=((), 182.6, attributes))
    dataset.thetao.attrs["cell_methods"] = "time: mean"
    history = f"ncwa -a time region.nc input.nc\nncks {option}lat,40.,41. globe.nc region.nc"
    assert read_start_date(tmp_path, dataset.assign_attrs(history=history)) == "0001-01-01"
    history += f"\nncks -d lon,0,9 {option}time,5,6 months.nc globe.nc"
    assert "start_date" in read_start_date(tmp_path, dataset.assign_attrs(history=history))


def test_repeated_import_refuses_another_max_dry_fraction(cluster: Cluster, tmp_path: Path) -> None:
    make_dataset(10).to_netcdf(tmp_path / "input.nc")

    def import_state(name: str, exit_code: int | None = 0, **keys: object) -> str:
        model = {"dt_s": 1, "inputs": {"initial_temperature": make_input(**keys)}}
        job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
        process = cluster.run("input", "import", job_path, "--name", name, exit_code=exit_code)
        return process.stderr if process.returncode else ""

    import_state("default-fraction")
    assert "no max_dry_fraction" in import_state("default-fraction", None, max_dry_fraction=0.5)
    import_state("default-fraction")
    for _ in range(2):
        import_state("own-fraction", max_dry_fraction=0.5)
    assert "max_dry_fraction=0.5" in import_state("own-fraction", None, max_dry_fraction=0.1)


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
    assert process.returncode == 0, process.stdout + process.stderr
    assert read_flux(solver, inputs, "2019-01-04")[0] == 100


def test_annual_mean_with_a_renamed_dimension_needs_no_start_date(tmp_path: Path) -> None:
    attributes = {"units": "days since 0001-01-01", "calendar": "noleap", "modulo": " "}
    dataset = make_dataset(10).assign(time=((), 182.6, attributes))
    dataset.thetao.attrs["cell_methods"] = "time: mean"
    history = "ncwa -a time months.nc input.nc"
    assert read_start_date(tmp_path, dataset.assign_attrs(history=history)) == "0001-01-01"
    history = f"ncrename -d XAX,lon -v XAX,lon input.nc\n{history}"
    outcome = read_start_date(tmp_path, dataset.assign_attrs(history=history))
    assert outcome == "0001-01-01", outcome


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
    assert "start_date" in outcome or outcome[5:7] == "01", outcome


def test_numbered_files_are_not_taken_for_years(tmp_path: Path) -> None:
    def read_outcome(first_number: int) -> str:
        history = f"ncra his_{first_number}.nc his_{first_number + 1}.nc input.nc"
        dataset = make_records(["2019-01-15T12"], [10]).assign_attrs(history=history)
        return read_start_date(tmp_path, dataset, convention="daily-means")

    assert read_outcome(1720) == "2019-01-15"
    outcome = read_outcome(1820)
    assert outcome == "2019-01-15", outcome


@pytest.mark.parametrize("history", ["ncra all.nc input.nc", "ncra h_0001.nc h_0013.nc input.nc"])
def test_mean_of_unknown_years_needs_start_date_unless_it_lies_in_mid_month(
    tmp_path: Path, history: str
) -> None:
    def read_date(stamp: str) -> str:
        dataset = make_records([stamp], [10]).assign_attrs(history=history)
        return read_start_date(tmp_path, dataset, convention="monthly-means")

    # The means of two Januaries that are stamped in their middles, and on their first days.
    assert "start_date" in read_date("2001-07-18T00")
    assert "start_date" in read_date("2001-07-02T12")
    # The means of July's days, stamped at their starts, middles and ends.
    for stamp in ("2001-07-16T00", "2001-07-16T12", "2001-07-17T00"):
        assert read_date(stamp) == "2001-07-16"


def test_mean_of_named_years_keeps_any_stamp_in_its_month(tmp_path: Path) -> None:
    history = "ncra t_200109.nc t_200209.nc t_200309.nc input.nc"
    dataset = make_records(["2002-09-01"], [10]).assign_attrs(history=history)
    assert read_start_date(tmp_path, dataset, convention="monthly-means") == "2002-09-16"


@pytest.mark.parametrize("later_days", [np.r_[34:60], []], ids=["middle", "end"])
def test_file_of_weekly_means_is_not_read_as_days_between_gaps(
    tmp_path: Path, later_days: np.ndarray
) -> None:
    solver = CommandSolver(tmp_path)
    parts = [np.r_[0:20], np.r_[26, 33], np.array(later_days, int) + 6]
    for index, days in enumerate(part for part in parts if len(part)):
        dataset = make_records(np.datetime64("2019-01-01") + days, 1 + days / 2)
        solver.write_input(dataset, f"part_{index}.nc")
    keys = {"path": "part_*.nc", "max_gap_days": 8}
    inputs = {"surface_temperature": make_input(**keys, time_stamp="end")}
    assert "7 days from the nearest one" in solver.read_refusal(inputs)
    assert solver.read_forcing("2019-01-27 12:00", **keys, convention="daily-means") == 14


@pytest.mark.parametrize(
    ("stamp", "history"),
    [
        ("2019-03-01", "ncwa -a time -d time,2 all.nc input.nc"),
        ("2019-03-15", "ncra -d time,2,2 all.nc input.nc"),
        ("2019-03-18", "ncwa -a time -d time,2 all.nc input.nc"),
        ("2019-03-31", "ncra all.nc input.nc"),
        ("2019-03-10", "ncra thetao_201903.nc input.nc"),
    ],
)
def test_mean_of_one_monthly_record_keeps_its_date(
    tmp_path: Path, stamp: str, history: str
) -> None:
    dataset = make_records([stamp], [10]).assign_attrs(history=history)
    assert read_start_date(tmp_path, dataset, convention="monthly-means") == "2019-03-16"


def test_file_with_two_centred_records_between_gaps_needs_no_time_key(tmp_path: Path) -> None:
    solver = CommandSolver(tmp_path)
    for index, days in enumerate([np.r_[0:31], np.r_[35, 50], np.r_[59:90]]):
        stamps = np.datetime64("2019-01-01T12") + 24 * HOUR * days
        solver.write_input(make_records(stamps, 1 + days / 2), f"part_{index}.nc")
    assert solver.read_forcing("2019-02-20 12:00", path="part_*.nc", max_gap_days=20) == 26


def test_mean_of_first_days_that_leap_days_have_moved_needs_start_date(tmp_path: Path) -> None:
    history = "ncra t_201903.nc t_202003.nc t_202103.nc input.nc"
    dataset = make_records(["2020-02-29T16"], [10]).assign_attrs(history=history)
    assert "start_date" in read_start_date(tmp_path, dataset, convention="monthly-means")
