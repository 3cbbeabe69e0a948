"""Weak evidence changes neither the sign, the period nor the date of a heat flux."""

import subprocess

import numpy as np
import pytest
from support.netcdf_files import CommandSolver, make_records, read_flux, write_flux

HOURS = np.datetime64("2019-01-01T00") + np.arange(97)
ENERGY = {"units": "J m-2", "positive": "down"}


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


@pytest.mark.parametrize(
    ("name", "attributes", "global_attributes"),
    [
        ("flux", {}, {"history": "downscaling of ECMWF fields"}),
        ("flux", {"GRIB_shortName": "lhtfl", "units": "J m**-2"}, {"GRIB_centre": "kwbc"}),
        ("slhf", {}, {}),
    ],
)
def test_upward_energy_of_uncertain_origin_needs_the_key_positive(
    solver, name, attributes, global_attributes
):
    attributes = {"units": "J m-2", "standard_name": "surface_upward_latent_heat_flux"} | attributes
    dataset = make_records(HOURS[1:4], [200 * 3600] * 3, [HOURS[:3], HOURS[1:4]], **attributes)
    dataset = dataset.rename(thetao=name).assign_attrs(global_attributes)
    assert "set positive" in solver.read_refusal(write_flux(solver, dataset, variable=name))
    assert read_flux(solver, write_flux(solver, dataset, variable=name, positive="up"))[0] == -200


@pytest.mark.parametrize(
    ("attributes", "history"), [({"GRIB_stepType": "avg"}, ""), ({}, "forced with ECMWF winds")]
)
def test_monthly_flux_that_may_be_stamped_at_its_end_needs_a_key(solver, attributes, history):
    attributes = attributes | {"units": "W m-2", "positive": "down", "cell_methods": "time: mean"}
    stamps = np.datetime64("2019-04") + np.arange(6)
    dataset = make_records(stamps, 20 * np.arange(3, 9), **attributes).assign_attrs(history=history)
    assert "set time_stamp" in solver.read_refusal(write_flux(solver, dataset))
    assert read_flux(solver, write_flux(solver, dataset, time_stamp="end"), "2019-06-16")[0] == 120


@pytest.mark.parametrize(
    ("axis_name", "cell_methods"),
    [
        ("time_counter", "time_counter: mean"),
        ("day", "day: mean"),
        ("time", "time_counter: mean"),
        ("time", "time: mean time: sum"),
    ],
)
def test_mean_of_accumulations_needs_the_key_period_s(solver, axis_name, cell_methods):
    bounds = [HOURS[:-1:24], HOURS[24::24]]
    dataset = make_records(HOURS[12::24], [864000] * 4, bounds, cell_methods=cell_methods, **ENERGY)
    if axis_name != "time":
        dataset = dataset.rename(time=axis_name)
    assert "period_s" in solver.read_refusal(write_flux(solver, dataset))
    assert read_flux(solver, write_flux(solver, dataset, period_s=3600))[0] == 240


@pytest.mark.parametrize(
    "commands",
    [
        ["daymean input.nc daily.nc"],
        ["--no_history daymean input.nc daily.nc"],
        [
            "daymean input.nc means.nc",
            "--no_history setname,other -daymean input.nc other.nc",
            "merge other.nc means.nc daily.nc",
        ],
    ],
)
def test_cdo_mean_of_sums_needs_the_key_period_s(solver, tmp_path, commands):
    bounds = [HOURS[:-1], HOURS[1:]]
    dataset = make_records(HOURS[:-1], [864000] * 96, bounds, cell_methods="time: sum", **ENERGY)
    inputs = write_flux(solver, dataset)
    for command in commands:
        subprocess.run(["cdo", "-s", "-L", *command.split()], cwd=tmp_path, check=True)
    inputs["surface_heat_flux"]["path"] = "daily.nc"
    assert "period_s" in solver.read_refusal(inputs)
    inputs["surface_heat_flux"]["period_s"] = 3600
    assert read_flux(solver, inputs)[0] == 240


@pytest.mark.parametrize(
    ("units", "totals"),
    [
        ("J m-2", 5 * np.arange(1, 49)),
        ("J m-2", -5 * np.arange(40, 44)),
        ("J m-2", np.cumsum(10 + 40 * np.sin(np.arange(72) * np.pi / 12))),
        ("J m-2", 50 * (1 + np.arange(48) % 3)),
        ("J m-2", 50 * (np.arange(1, 49) % 3)),
        ("J m-2", 50 * (np.arange(1, 49) % 3) * (np.arange(1, 49) % 24 < 12)),
        ("J m**-2", 50 * (1 + np.arange(6, 54) % 12)),
        ("J m**-2", 100 * np.arange(1, 19)),
        ("J m**-2", 20 * np.arange(1, 49)),
    ],
)
def test_running_totals_are_not_read_as_single_hours(solver, units, totals):
    dataset = make_records(HOURS[1 : len(totals) + 1], 3600 * totals, units=units, positive="down")
    assert "subtract from each record" in solver.read_refusal(write_flux(solver, dataset))
    flux = read_flux(solver, write_flux(solver, dataset, period_s=3600), "2019-01-01 00:30")
    assert flux[0] == totals[0]


@pytest.mark.parametrize("daylight_fluxes", [[3, 4], [5, 20, 6], [10, 40, 38, 8]])
def test_sunlight_of_short_days_is_not_a_running_total(solver, daylight_fluxes):
    fluxes = np.zeros((3, 24))
    fluxes[:, 10 : 10 + len(daylight_fluxes)] = daylight_fluxes
    dataset = make_records(HOURS[1:73], 3600 * fluxes, units="J m**-2", positive="down")
    flux = read_flux(solver, write_flux(solver, dataset), "2019-01-02 11:30")
    assert flux[0] == daylight_fluxes[1]


@pytest.mark.parametrize("period_hours", [3, 6, 12])
def test_running_totals_of_short_days_are_refused(solver, period_hours):
    fluxes = np.zeros((3, 24))
    fluxes[:, 10:14] = [10, 40, 38, 8]
    totals = fluxes.reshape(-1, period_hours).cumsum(axis=1)
    dataset = make_records(HOURS[1:73], 3600 * totals, units="J m**-2", positive="down")
    assert "subtract from each record" in solver.read_refusal(write_flux(solver, dataset))


@pytest.mark.parametrize("operator", ["daymean", "daysum"])
def test_appended_mean_of_sums_needs_the_key_period_s(solver, operator):
    """`ncks -A` writes this attribute."""
    bounds = [HOURS[:-1:24], HOURS[24::24]]
    dataset = make_records(HOURS[12::24], [864000] * 4, bounds, cell_methods="time: sum", **ENERGY)
    dataset.attrs["history_of_appended_files"] = f"cdo {operator} hourly.nc daily.nc"
    if operator == "daysum":
        assert read_flux(solver, write_flux(solver, dataset))[0] == 10
    else:
        assert "period_s" in solver.read_refusal(write_flux(solver, dataset))
        assert read_flux(solver, write_flux(solver, dataset, period_s=3600))[0] == 240


@pytest.mark.parametrize(
    ("global_attributes", "energy", "is_refused"),
    [
        ({"CDO": "2.1", "history": "cdo selname,thetao all.nc hourly.nc"}, 864000, True),
        ({"CDO": "2.1", "history": "cdo selname,thetao all.nc daily.nc"}, 8640000, False),
        ({"history_of_appended_files": "cdo selname,thetao all.nc hourly.nc"}, 864000, True),
        ({"history_of_appended_files": "cdo merge sst.nc daily.nc merged.nc"}, 8640000, True),
        ({}, 864000, False),
    ],
)
def test_unrecorded_mean_of_sums_needs_the_key_period_s(
    solver, global_attributes, energy, is_refused
):
    """`cdo --no_history daymean` hides the mean. So does `cdo merge`, followed by `ncks -A`."""
    bounds = [HOURS[:-1:24], HOURS[24::24]]
    dataset = make_records(HOURS[12::24], [energy] * 4, bounds, cell_methods="time: sum", **ENERGY)
    dataset = dataset.assign_attrs(global_attributes)
    if is_refused:
        assert "period_s" in solver.read_refusal(write_flux(solver, dataset))
        assert read_flux(solver, write_flux(solver, dataset, period_s=3600))[0] == energy / 3600
    else:
        assert read_flux(solver, write_flux(solver, dataset))[0] == energy / 86400


@pytest.mark.parametrize(
    ("record_count", "has_lead_times", "is_refused"),
    [(24, False, True), (15, False, True), (6, True, True), (6, False, False)],
)
def test_small_running_totals_of_ecmwf_are_refused(
    solver, record_count, has_lead_times, is_refused
):
    lead_hours = 25 + np.arange(record_count)
    dataset = make_records(HOURS[lead_hours], 72000 * lead_hours, units="J m**-2", positive="down")
    if has_lead_times:
        attributes = {"standard_name": "forecast_period", "units": "hours"}
        dataset = dataset.assign_coords(step=("time", lead_hours, attributes))
    inputs = write_flux(solver, dataset)
    if is_refused:
        assert "subtract from each record" in solver.read_refusal(inputs)
    else:
        assert read_flux(solver, inputs, "2019-01-02 00:30")[0] == 500


@pytest.mark.parametrize(
    ("operators", "day_count"),
    [
        ("muldpm", 31),
        ("mulc,30", 30),
        ("mulc,-1 -mulc,-1", 1),
        ("divc,30 -mulc,30", 1),
        ("timselsum,3", 3),
        ("yearsum", 12),
        ("seassum -seltimestep,3/35", 3),
        ("timsum", 36),
        ("monsum", 1),
        ("divdpm -muldpm", 1),
        ("divc,3 -timselsum,3", 1),
        ("divdpy -yearsum -muldpm", 1),
    ],
)
def test_cdo_sum_of_era5_months_needs_the_key_period_s(solver, operators, day_count):
    stamps = np.datetime64("2018-01") + np.arange(36)
    # cdo keeps an existing cell_methods.
    attributes = ENERGY | {"GRIB_stepType": "avgad", "cell_methods": "time: mean"}
    dataset = make_records(stamps, [100 * 86400] * 36, **attributes)
    inputs = write_flux(solver, dataset)
    solver.write_input(dataset, "months.nc")
    command = ["cdo", "-s", *operators.split(), "months.nc", "input.nc"]
    subprocess.run(command, cwd=solver.directory, check=True)
    if day_count > 1:
        assert "set period_s" in solver.read_refusal(inputs)
        inputs["surface_heat_flux"]["period_s"] = day_count * 86400
    assert read_flux(solver, inputs, "2019-01-10")[0] == 100


def test_impossible_daily_energy_of_era5_months_needs_the_key_period_s(solver):
    """xarray's product with the days of the month keeps the attributes, and writes no history."""
    stamps = np.datetime64("2018-01") + np.arange(36)
    dataset = make_records(stamps, [100 * 86400 * 30] * 36, **ENERGY, GRIB_stepType="avgad")
    inputs = write_flux(solver, dataset)
    assert "mean magnitude of 3000 W/m^2" in solver.read_refusal(inputs)
    inputs["surface_heat_flux"]["period_s"] = 30 * 86400
    assert read_flux(solver, inputs, "2019-01-10")[0] == 100


def test_unit_conversion_of_another_variable_keeps_the_period_of_era5_months(solver):
    stamps = np.datetime64("2018-01") + np.arange(36)
    dataset = make_records(stamps, [100 * 86400] * 36, **ENERGY, GRIB_stepType="avgad")
    dataset.attrs["history"] = "cdo merge flux.nc -mulc,1000 precipitation.nc input.nc"
    assert read_flux(solver, write_flux(solver, dataset), "2019-01-10")[0] == 100


def test_cdo_annual_mean_of_era5_months_may_divide_by_the_mean_year(solver):
    stamps = np.datetime64("2018-01") + np.arange(36)
    attributes = ENERGY | {"GRIB_stepType": "avgad", "cell_methods": "time: mean"}
    dataset = make_records(stamps, [100 * 86400] * 36, **attributes)
    inputs = write_flux(solver, dataset)
    solver.write_input(dataset, "months.nc")
    command = ["cdo", "-s", "divc,365.25", "-yearsum", "-muldpm", "months.nc", "input.nc"]
    subprocess.run(command, cwd=solver.directory, check=True)
    assert read_flux(solver, inputs, "2019-01-10")[0] == pytest.approx(100, abs=0.1)


@pytest.mark.parametrize(
    ("standard_name", "fluxes"),
    [
        (
            "surface_net_downward_shortwave_flux",
            [0, 50, 110, 160, 190, 200, 180, 140, 90, 20, 0, 0],
        ),
        ("surface_net_upward_longwave_flux", -80 - np.arange(12)),
    ],
)
def test_running_totals_above_the_limit_of_their_radiation_are_refused(
    solver, standard_name, fluxes
):
    attributes = {"units": "J m**-2", "standard_name": standard_name, "GRIB_stepType": "accum"}
    date = "2019-01-01 09:30:00"
    inputs = write_flux(solver, make_records(HOURS[7:19], 3600 * np.cumsum(fluxes), **attributes))
    assert "period_s = 3600" in solver.read_refusal(inputs, start_date=date, dt_s=600)
    morning = make_records(HOURS[7:13], 3600 * np.array(fluxes[:6]), **attributes)
    assert read_flux(solver, write_flux(solver, morning), date)[0] == fluxes[3]
