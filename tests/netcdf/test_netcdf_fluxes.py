"""Only a declaration gives the sign, the period and the date of a heat flux."""

import subprocess

import numpy as np
import pytest
from support.netcdf_files import (
    CommandSolver,
    make_records,
    read_advised_flux,
    read_flux,
    write_flux,
)

HOURS = np.datetime64("2019-01-01T00") + np.arange(97)
MONTHS = (np.datetime64("2019-01") + np.arange(13)).astype("datetime64[s]")
ENERGY = {"units": "J m-2", "positive": "down"}
ERA5_FLUX = {"units": "J m**-2", "standard_name": "surface_upward_latent_heat_flux"}


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


def run_cdo(solver, inputs, operators):
    command = ["cdo", "-s", "-L", *operators.split(), "input.nc", "processed.nc"]
    subprocess.run(command, cwd=solver.directory, check=True)
    inputs["surface_heat_flux"]["path"] = "processed.nc"


@pytest.mark.parametrize("origin", [{}, {"GRIB_centre": "ecmf"}])
@pytest.mark.parametrize(("direction", "expected"), [("up", -200), ("down", 200)])
def test_upward_flux_needs_the_key_positive(solver, origin, direction, expected):
    dataset = make_records(HOURS[:1], [200], **ERA5_FLUX | origin | {"units": "W m-2"})
    assert read_advised_flux(solver, write_flux(solver, dataset), positive=direction) == expected


@pytest.mark.parametrize(
    ("period_h", "operators", "expected_period_h"),
    [
        (1, "copy", 1),
        (1, "daysum", 24),
        (1, "daymean", 1),
        (1, "--no_history timselmean,6", 1),
        (6, "--no_history daymean", 6),
    ],
)
def test_bounds_do_not_give_the_period_of_an_energy(solver, period_h, operators, expected_period_h):
    starts, ends = HOURS[:-1:period_h], HOURS[period_h::period_h]
    energies = [240 * 3600 * period_h] * len(starts)
    inputs = write_flux(
        solver, make_records(starts, energies, [starts, ends], cell_methods="time: sum", **ENERGY)
    )
    run_cdo(solver, inputs, operators)
    assert read_advised_flux(solver, inputs, period_s=3600 * expected_period_h) == 240


@pytest.mark.parametrize("has_bounds", [False, True])
def test_monthly_energies_are_divided_by_their_own_months(solver, has_bounds):
    """xarray's product with the days of the month keeps the attributes, and writes no history."""
    bounds = [MONTHS[:-1], MONTHS[1:]] if has_bounds else None
    dataset = make_records(
        MONTHS[:-1], 40 * np.diff(MONTHS).astype(int), bounds, GRIB_stepType="avgad", **ENERGY
    )
    keys = {"period_s": "interval"} | ({} if has_bounds else {"convention": "monthly-means"})
    assert read_advised_flux(solver, write_flux(solver, dataset), "2019-02-25", **keys) == 40


def test_refusal_names_the_keys_of_monthly_sums_from_cdo(solver):
    """Their bounds do not adjoin, so the records lie in mid-month without an interval."""
    stamps = HOURS[0] + np.arange(120 * 24)
    inputs = write_flux(solver, make_records(stamps, [40 * 3600] * len(stamps), **ENERGY))
    run_cdo(solver, inputs, "monsum")
    keys = {"period_s": "interval", "convention": "monthly-means"}
    refusal = solver.read_refusal(inputs)
    assert all(f'{key} = "{value}"' in refusal for key, value in keys.items()), refusal
    inputs["surface_heat_flux"] |= keys
    assert read_flux(solver, inputs, "2019-02-25")[0] == 40


def test_running_totals_are_right_after_the_advised_difference(solver):
    dataset = make_records(
        HOURS[30:42], 20 * 3600 * np.arange(30, 42), GRIB_stepType="accum", **ERA5_FLUX
    )
    inputs = write_flux(solver, dataset)
    assert "differenced first (cdo deltat)" in solver.read_refusal(inputs)
    run_cdo(solver, inputs, "deltat")
    assert (
        read_advised_flux(solver, inputs, "2019-01-02 11:30", convention="era5-hourly-flux") == 20
    )


@pytest.mark.parametrize(("units", "factor"), [("J m**-2", 3600), ("W m**-2", 1)])
def test_hourly_flux_of_era5_covers_the_hour_before_its_stamp(solver, units, factor):
    dataset = make_records(
        HOURS[1:49], factor * 10 * np.r_[0:24, 24:0:-1], **ERA5_FLUX | {"units": units}
    )
    inputs = write_flux(solver, dataset)
    assert (
        read_advised_flux(solver, inputs, "2019-01-01 02:30", convention="era5-hourly-flux") == 20
    )
    inputs["surface_heat_flux"] |= {"convention": "ERA5 hourly flux", "positive": "up"}
    assert read_flux(solver, inputs, "2019-01-01 02:30")[0] == -20


def test_monthly_flux_of_era5_is_the_energy_of_a_day(solver):
    dataset = make_records(
        MONTHS[1:], -86400 * np.arange(2, 14), GRIB_stepType="avgad", **ERA5_FLUX
    )
    inputs = write_flux(solver, dataset)
    assert read_advised_flux(solver, inputs, "2019-06-16", convention="era5-monthly-flux") == -6


@pytest.mark.parametrize(
    "convention", ["era5-hourly-flux", "era5-monthly-flux", "daily-means", "time-bounds"]
)
def test_convention_refuses_other_records(solver, convention):
    dataset = make_records(HOURS[::6], [360000] * 17, **ERA5_FLUX)
    assert "does not fit" in solver.read_refusal(write_flux(solver, dataset, convention=convention))


def test_flux_with_stale_energy_units_is_not_divided_again(solver):
    dataset = make_records(HOURS[:3], [100] * 3, **ERA5_FLUX)
    inputs = write_flux(solver, dataset, convention="era5-hourly-flux")
    assert read_advised_flux(solver, inputs, units="W/m^2") == 100
