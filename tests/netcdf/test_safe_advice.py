"""Every line that a refusal offers is applied to files whose true reading is known."""

import itertools
import random
from pathlib import Path

import numpy as np
import pytest
import xarray
from support.harness import Client, format_toml
from support.input_advice import parse_advice
from support.netcdf_files import (
    STILL_LAYER,
    CommandSolver,
    make_input,
    make_records,
    read_flux,
    read_initial_state,
    write_basin,
    write_flux,
)

MONTHS = (np.datetime64("2019-01") + np.arange(13)).astype("datetime64[s]")
HOUR = np.timedelta64(3600, "s")
ENERGY = {"units": "J m**-2"}


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


def list_accepted_keys(solver, inputs, name, date):
    """Follows every sequence of offered lines, and returns those that end in an accepted job."""
    job_path = solver.directory / "advice.toml"
    accepted_keys, pending_keys = [], [{}]
    while pending_keys:
        keys = pending_keys.pop()
        model = STILL_LAYER | {"start_date": date, "inputs": inputs | {name: inputs[name] | keys}}
        job_path.write_text(format_toml({"steps": 1, "slices": 1, "model": model}))
        process = Client().run(
            "serial", job_path, "--output", job_path.with_suffix(".nc"), exit_code=None
        )
        assert process.returncode in (0, 2), process.stderr
        if process.returncode == 0:
            accepted_keys.append(keys)
        elif lists := parse_advice(process.stderr):
            pending_keys += [
                keys | line.keys for line in lists[0] if line.keys.keys() - keys.keys()
            ]
        elif "repeat = true" in process.stderr and "repeat" not in keys:
            pending_keys.append(keys | {"repeat": True})
    return accepted_keys


def make_nco_climatology(first_year, year_count, history, has_bounds):
    """The value of a month is its number. Stamps and bounds are means, as NCO computes them."""
    months = np.datetime64(f"{first_year}-01") + np.arange(12 * year_count + 1)
    limits_s = months.astype("datetime64[s]").astype(np.int64)
    starts, ends = (
        part.reshape(year_count, 12).mean(axis=0).astype(np.int64).astype("datetime64[s]")
        for part in (limits_s[:-1], limits_s[1:])
    )
    bounds = [starts, ends] if has_bounds else None
    dataset = make_records(starts + (ends - starts) / 2, np.arange(1, 13), bounds)
    return dataset.assign_attrs(history=history)


@pytest.mark.parametrize("seed", range(8))
def test_advice_never_shifts_a_climatology_of_nco(solver, seed):
    generator = random.Random(seed)
    year_count = 2 * generator.randint(1, 15) + seed % 2
    command = ["ncra -O -d time,0,,12 all.nc 01.nc", "/usr/bin/ncra a_01.nc b_01.nc 01.nc"]
    history = f"ncrcat 01.nc 02.nc input.nc\n{command[seed // 2 % 2]}"
    dataset = make_nco_climatology(generator.randint(1950, 1985), year_count, history, seed >= 4)
    inputs = {"surface_temperature": solver.write_input(dataset)}
    accepted_keys = list_accepted_keys(solver, inputs, "surface_temperature", "2021-04-16")
    if year_count % 2 == 0:
        assert accepted_keys == []
        inputs["surface_temperature"] |= {"repeat": True, "convention": "monthly-means"}
        assert "settaxis" in solver.read_refusal(inputs)
    else:
        assert accepted_keys
        for keys in accepted_keys:
            if "time_stamp" not in keys:
                assert solver.read_forcing("2021-04-16", **keys) == pytest.approx(4, abs=0.1)


@pytest.mark.parametrize(
    ("stamps", "history", "attributes"),
    [
        (MONTHS + 15 * 24 * HOUR, "", {}),
        (MONTHS, "cdo --timestat_date first -monmean hourly.nc input.nc", {}),
        (MONTHS, "", {"GRIB_stepType": "accum"}),
        (MONTHS, "cdo --timestat_date first -ymonmean hourly.nc input.nc", {}),
    ],
    ids=["stamps", "history", "attribute", "ymonmean"],
)
def test_monthly_mean_of_hourly_energies_is_no_product_of_era5(solver, stamps, history, attributes):
    dataset = make_records(stamps, [-360000] * 13, **ENERGY, **attributes)
    inputs = write_flux(
        solver, dataset.assign_attrs(history=history), positive="down", repeat=False
    )
    accepted_keys = list_accepted_keys(solver, inputs, "surface_heat_flux", "2019-06-01")
    assert accepted_keys
    assert all("period_s" in keys for keys in accepted_keys)

    inputs["surface_heat_flux"]["convention"] = "era5-monthly-flux"
    assert "period_s = 3600" in solver.read_refusal(inputs, start_date="2019-06-01")
    inputs["surface_heat_flux"]["period_s"] = 3600
    assert read_flux(solver, inputs, "2019-06-01")[0] == -100


def test_era5_convention_does_not_reverse_an_upward_flux(solver):
    dataset = make_records(MONTHS[0] + HOUR * np.arange(4), [100] * 4, units="W/m2", positive="up")
    inputs = write_flux(solver, dataset)
    assert "era5-" not in solver.read_refusal(inputs)
    inputs["surface_heat_flux"]["convention"] = "era5-hourly-flux"
    assert "contradicts" in solver.read_refusal(inputs)


def write_mixed_series(solver, monthly_stamps, spacing_hours, is_merged):
    """Monthly means of 2019 with their number as the value, and then shorter records."""
    short_stamps = MONTHS[-1] + HOUR * (12 + spacing_hours * np.arange(40))
    parts = [
        make_records(monthly_stamps, np.arange(1, 13), cell_methods="time: mean"),
        make_records(short_stamps, [12.5] * 40),
    ]
    for index, part in enumerate([xarray.concat(parts, "time")] if is_merged else parts):
        solver.write_input(part, f"part_{index}.nc")
    return {"surface_temperature": make_input(path="part_*.nc")}


@pytest.mark.parametrize(("spacing_hours", "is_merged"), itertools.product([1, 24], [False, True]))
def test_monthly_means_among_shorter_records_are_not_early(solver, spacing_hours, is_merged):
    inputs = write_mixed_series(solver, MONTHS[:-1] + 12 * HOUR, spacing_hours, is_merged)
    assert list_accepted_keys(solver, inputs, "surface_temperature", "2019-07-16") == []
    for keys in ({}, {"time_stamp": "start"}, {"convention": "daily-means"}):
        table = inputs["surface_temperature"] | keys | {"max_gap_days": 32}
        message = solver.read_refusal({"surface_temperature": table}, start_date="2019-07-16")
        assert "but most have a spacing of" in message


def test_centred_monthly_means_among_hourly_records_need_no_time_key(solver):
    write_mixed_series(solver, MONTHS[:-1] + np.diff(MONTHS) / 2, 1, is_merged=False)
    assert solver.read_forcing("2019-07-16 12:00:00", path="part_*.nc", max_gap_days=32) == 7


def test_gaps_in_a_daily_series_need_no_time_key(solver):
    days = np.r_[0:10, 12, 15:30]
    inputs = write_basin(solver)
    inputs["surface_temperature"] = solver.write_input(
        make_records(MONTHS[0] + HOUR * (12 + 24 * days), days + 1)
    )
    accepted_keys = list_accepted_keys(solver, inputs, "surface_temperature", "2019-01-12")
    assert accepted_keys == [{"max_gap_days": 3}]


def test_climatology_of_the_era5_product_keeps_its_period(solver: CommandSolver) -> None:
    dataset = make_records(MONTHS[:-1], [-8640000] * 12, **ENERGY, GRIB_stepType="avgad")
    dataset.attrs["history"] = "cdo ymonmean era5.nc input.nc"
    inputs = write_flux(solver, dataset, convention="era5-monthly-flux", repeat=True)
    assert read_flux(solver, inputs, "2019-06-01")[0] == -100


@pytest.mark.parametrize(
    ("first_hour", "spacing_hours", "absent_indexes", "keys"),
    [
        (0, 24, [20, 22, 24, 26], {"convention": "daily-means"}),
        (12, 24, [20, 22, 24, 26], {}),
        (12, 24, [1, 3, 5, 7], {}),
        (0, 24, [1, 2, 4, 5, 7, 8, 10, 11], {"convention": "daily-means"}),
        (0, 3, [20, 22, 24, 26], {}),
        (0, 1, [*range(16, 40), *range(41, 65)], {"time_stamp": "centre"}),
        (1, 1, [*range(16, 40), *range(41, 65)], {"time_stamp": "end"}),
    ],
)
def test_records_between_gaps_keep_their_length(
    solver: CommandSolver,
    first_hour: int,
    spacing_hours: int,
    absent_indexes: list[int],
    keys: dict[str, str],
) -> None:
    indexes = np.delete(np.arange(80), absent_indexes)
    stamps = MONTHS[0] + HOUR * (first_hour + spacing_hours * indexes)
    solver.write_input(make_records(stamps, [20] * len(indexes), cell_methods="time: mean"))
    assert solver.read_forcing("2019-01-02", max_gap_days=3, **keys) == 20


@pytest.mark.parametrize("record_count", [1, 12])
@pytest.mark.parametrize("year_count", [3, 4])
def test_initial_state_of_ncra_does_not_start_in_july(
    tmp_path: Path, year_count: int, record_count: int
) -> None:
    paths = " ".join(f"v2020/thetao_{2001 + index}01.nc" for index in range(year_count))
    dataset = make_nco_climatology(2001, year_count, f"ncra {paths} input.nc", has_bounds=False)
    keys = {"time_index": 0, "convention": "monthly-means"}
    result, message = read_initial_state(
        tmp_path, dataset.isel(time=slice(record_count)), keys, exit_code=0 if year_count % 2 else 2
    )
    if year_count % 2:
        assert result.time.values[0].month == 1
    else:
        assert "ncra" in message and "start_date" in message


def test_ncra_of_a_winter_dates_the_initial_state(tmp_path: Path) -> None:
    dataset = make_records(["2019-01-15"], [10])
    dataset.attrs["history"] = "ncra t_201812.nc t_201901.nc t_201902.nc winter_2019.nc"
    result, _ = read_initial_state(tmp_path, dataset, {"convention": "seasonal-means"})
    assert result.time.values[0].month == 1


@pytest.mark.parametrize("spacing_hours", [720, 730])
def test_equal_months_of_an_ncra_climatology_start_in_january(
    solver: CommandSolver, spacing_hours: int
) -> None:
    def write_climatology(first_month_index: int) -> dict[str, object]:
        stamps = MONTHS[first_month_index] + HOUR * (360 + spacing_hours * np.arange(12))
        dataset = make_records(stamps, np.arange(1, 13))
        dataset.attrs["history"] = "ncra -d time,0,,12 all.nc 01.nc"
        return solver.write_input(dataset, **keys)

    keys = {"repeat": True, "convention": "monthly-means"}
    assert "ncra" in solver.read_refusal({"surface_temperature": write_climatology(6)})
    write_climatology(0)
    assert solver.read_forcing("2021-03-16 12:00:00", **keys) == 3
