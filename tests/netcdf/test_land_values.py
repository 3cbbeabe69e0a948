"""Land that a file fills with zeros never becomes water."""

import json
from pathlib import Path

import numpy as np
import pytest
import xarray
from support.harness import Client
from support.input_advice import select_choices
from support.netcdf_files import (
    CommandSolver,
    make_dataset,
    make_input,
    read_first_record,
    read_flux,
    read_initial_state,
    write_basin,
    write_daily_forcing,
)

AXES = {"lat": np.arange(40.0, 44), "lon": np.arange(10.0, 18)}
FLUX_KEYS = {"units": "W/m2", "positive": "down", "land_value": 0}


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


def write_coast(solver):
    """The first two columns are land."""
    return write_basin(solver, np.where(AXES["lon"] < 12, np.nan, 10), **AXES)


def test_land_value_needs_an_input_that_marks_land(tmp_path):
    dataset = make_dataset(np.where(AXES["lon"] < 12, 0, 25), **AXES)
    message = read_initial_state(tmp_path, dataset, {"land_value": 0}, exit_code=2)[1]
    assert "missing_value = [0]" in message


@pytest.mark.parametrize("wet_level_count", [1, 3])
def test_floor_above_the_bathymetry_is_dry(tmp_path, wet_level_count):
    values = np.full((4, 4, 8), 1.0)
    values[wet_level_count:, :, 4:] = 0
    dataset = make_dataset(values, depth=[5.0, 15, 25, 35], **AXES)
    dataset["deptho"] = (("lat", "lon"), np.full((4, 8), 40.0), {"units": "m"})
    keys = {"land_value": 0}
    assert "max_dry_fraction" in read_initial_state(tmp_path, dataset, keys, exit_code=2)[1]
    result, _ = read_initial_state(tmp_path, dataset, keys | {"max_dry_fraction": 0.5})
    np.testing.assert_array_equal(result.temperature[0], np.where(values == 0, np.nan, values))


def test_wider_coast_gives_no_surface_temperature_of_zero(solver):
    def write_inputs(coast_longitude):
        dataset = make_dataset(np.where(AXES["lon"] < coast_longitude, 0, 25), **AXES)
        surface = solver.write_input(dataset, land_value=0)
        return write_coast(solver) | {"surface_temperature": surface}

    surface = solver.compute_surface(write_inputs(13), restoring_time_days=1.0000001)
    assert surface[:, 2:] == pytest.approx(25, abs=1e-3)
    assert "the file has land there" in solver.read_refusal(write_inputs(15))


def test_land_stays_out_of_a_coastal_mean(solver):
    longitudes = np.arange(9.625, 17.5, 0.25)
    dataset = make_dataset(np.where(longitudes < 12.2, 0, -200), lat=AXES["lat"], lon=longitudes)
    inputs = write_coast(solver) | {"surface_heat_flux": solver.write_input(dataset, **FLUX_KEYS)}
    np.testing.assert_array_equal(read_flux(solver, inputs)[2:], -200)


@pytest.mark.parametrize("zero_column_count", [5, 8])
def test_zero_flux_of_open_water_reaches_the_coast(solver, zero_column_count):
    values = np.where(np.arange(8) < zero_column_count, 0, -200)
    flux = solver.write_input(make_dataset(values, **AXES), **FLUX_KEYS)
    inputs = write_coast(solver) | {"surface_heat_flux": flux}
    np.testing.assert_array_equal(read_flux(solver, inputs)[2:], values[2:])


@pytest.mark.parametrize(
    ("polar_temperature", "region"),
    [
        (28, {}),
        (0.5, {}),
        (28, {"longitude": [0, 40], "latitude": [0, 40], "resolution_degrees": 10}),
    ],
)
def test_few_zeros_far_from_their_neighbours_need_a_key(tmp_path, polar_temperature, region):
    axis = np.arange(0.5, 40)
    dataset = make_dataset(28, lat=axis, lon=axis)
    dataset.thetao[0, 35:] = polar_temperature
    dataset.thetao[0, 10:13, 10:14] = 0
    message = read_initial_state(tmp_path, dataset, exit_code=2, region=region)[1]
    select_choices(message, missing_value=[0])


def test_zero_within_a_front_is_data(tmp_path):
    axis = np.arange(0.5, 40)
    dataset = make_dataset(np.where(axis < 20, -6, 7), lat=axis, lon=axis)
    dataset.thetao[0, 10, 20] = 0
    assert read_initial_state(tmp_path, dataset)[0].temperature[0, 0, 10, 20] == 0


def test_zero_beside_missing_values_is_data(tmp_path):
    axis = np.arange(0.5, 40)
    dataset = make_dataset(np.where(axis < 20, 8, 1), lat=axis, lon=axis)
    dataset.thetao[0, 10, 10:12] = [0, np.nan]
    assert read_initial_state(tmp_path, dataset)[0].temperature[0, 0, 10, 10] == 0


def make_polar_basin(zero_cells: list[tuple[int, int, int]]) -> xarray.Dataset:
    """Four levels at 0.2 degC, with zeros on the bathymetry's land and in `zero_cells`."""
    is_land = np.broadcast_to(AXES["lon"] < 12, (4, 8))
    dataset = make_dataset(np.where(is_land, 0, 0.2), depth=[5.0, 15, 25, 35], **AXES)
    for cell in zero_cells:
        dataset.thetao[cell] = 0
    dataset["deptho"] = (("lat", "lon"), np.where(is_land, np.nan, 40), {"units": "m"})
    return dataset


@pytest.mark.parametrize("zero_cells", [[(3, 2, 5)], [(0, 2, 5), (1, 2, 5)], [(3, 1, 2)]])
def test_zero_in_polar_water_is_data(
    tmp_path: Path, zero_cells: list[tuple[int, int, int]]
) -> None:
    dataset = make_polar_basin(zero_cells)
    result, _ = read_initial_state(tmp_path, dataset, {"land_value": 0})
    np.testing.assert_array_equal(result.temperature[0, ..., 2:], dataset.thetao[..., 2:])


def test_zero_that_may_be_land_or_data_needs_missing_value(tmp_path: Path) -> None:
    dataset = make_polar_basin([(3, 2, 3), (3, 2, 7)])
    dataset.thetao[..., 6:] *= 50
    keys = {"max_dry_fraction": 0.1}
    message = read_initial_state(tmp_path, dataset, keys | {"land_value": 0}, exit_code=2)[1]
    assert "missing_value = []" in message
    for missing_values, expected in ([], 0), ([0], np.nan):
        result, _ = read_initial_state(tmp_path, dataset, keys | {"missing_value": missing_values})
        np.testing.assert_array_equal(result.temperature[0, 3, 2, 3], expected)


@pytest.mark.parametrize("sunrise_longitude", [13, 17, 22])
def test_night_reaches_the_end_of_a_bay(solver: CommandSolver, sunrise_longitude: int) -> None:
    axes = {"lat": np.arange(40.0, 45), "lon": np.arange(10.0, 26)}
    is_water = (axes["lon"] >= 19) | (axes["lat"][:, None] == 42)
    sunlight = np.maximum(0, 10 * (axes["lon"] - sunrise_longitude))
    flux = solver.write_input(make_dataset(np.where(is_water, sunlight, 0), **axes), **FLUX_KEYS)
    inputs = write_basin(solver, np.where(is_water, 10, np.nan), **axes)
    surface = solver.compute_surface(inputs | {"surface_heat_flux": flux}, dt_s=4100)
    np.testing.assert_allclose((surface[2] - 10) * 1e4, sunlight, atol=1e-3)


def test_sunrise_in_one_cell_of_a_bay_keeps_the_night_beside_it(solver: CommandSolver) -> None:
    axes = {"lat": np.arange(40.0, 45), "lon": np.arange(10.0, 26)}
    is_water = (axes["lon"] < 15) | (axes["lat"][:, None] == 42)
    sunlight = np.where(axes["lon"] == 25, 5, 0)
    flux = solver.write_input(make_dataset(np.where(is_water, sunlight, 0), **axes), **FLUX_KEYS)
    inputs = write_basin(solver, np.where(is_water, 10, np.nan), **axes)
    surface = solver.compute_surface(inputs | {"surface_heat_flux": flux}, dt_s=4100)
    np.testing.assert_allclose((surface[2] - 10) * 1e4, sunlight, atol=1e-3)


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
    assert actual == expected, actual


@pytest.mark.parametrize(("interval_hours", "expected"), [(1, 0), (24, 20)])
def test_only_a_short_record_has_a_sunrise(
    solver: CommandSolver, interval_hours: int, expected: float
) -> None:
    values = np.where(AXES["lon"] < 13, 0, 20 * (AXES["lon"] - 12)) + np.zeros((3, 1, 1, 1))
    dataset = make_dataset(values, **AXES)
    dataset["time"] = (
        "time",
        interval_hours * np.arange(-1.0, 2),
        {"units": "hours since 2019-1-1"},
    )
    flux = solver.write_input(dataset, **FLUX_KEYS, time_stamp="start", max_gap_days=1)
    inputs = write_coast(solver) | {"surface_heat_flux": flux}
    surface = solver.compute_surface(inputs, dt_s=410)
    assert (surface[0, 2] - 10) * 1e5 == pytest.approx(expected, abs=1e-3)


def make_field_with_patch(water: np.ndarray | float, value: float, size: int = 3) -> xarray.Dataset:
    axis = np.arange(0.5, 40)
    dataset = make_dataset(water, lat=axis, lon=axis)
    dataset.thetao[0, 10 : 10 + size, 10 : 10 + size] = value
    return dataset


RAMP = np.arange(40) / 10


@pytest.mark.parametrize(
    ("water", "value", "size"),
    [(4, 0, 3), (20 + RAMP, -1, 15), (1 + RAMP, -9, 2), (22 + RAMP, -1.8, 4), (22 + RAMP, 1, 4)],
)
def test_patch_of_one_value_with_a_step_at_its_rim_needs_a_key(
    tmp_path: Path, water: np.ndarray | float, value: float, size: int
) -> None:
    dataset = make_field_with_patch(water, value, size)
    message = read_initial_state(tmp_path, dataset, exit_code=2)[1]
    select_choices(message, missing_value=[value])
    for missing_values, expected in ([value], np.nan), ([], value):
        result, _ = read_initial_state(tmp_path, dataset, {"missing_value": missing_values})
        np.testing.assert_array_equal(result.temperature[0, 0, 10, 10], expected)


@pytest.mark.parametrize(
    ("water", "value"),
    [
        (0.01 + RAMP / 2, 0),
        (-4.95 + RAMP / 2, 0),
        (6 + RAMP, -1.8),
        (1 + RAMP, -1),
        (20, -1),
        (1 + RAMP, 30),
        (21 + RAMP, 8.8),
    ],
    ids=["cold", "melting", "frozen", "small_step", "idealized", "warm", "nearest_fill"],
)
def test_patch_that_may_be_water_is_data(
    tmp_path: Path, water: np.ndarray | float, value: float
) -> None:
    dataset = make_field_with_patch(water, value)
    if np.min(water) < 0:
        dataset.thetao[0, 30:] = 3
    dataset.thetao[0, :, 0] += 0.01
    assert read_initial_state(tmp_path, dataset)[0].temperature[0, 0, 10, 10] == value


def test_island_of_zeros_in_a_flux_needs_a_key(solver: CommandSolver) -> None:
    axis = np.arange(0.5, 40)
    flux = solver.write_input(make_field_with_patch(-100, 0), units="W/m2", positive="down")
    inputs = write_basin(solver, lat=axis, lon=axis) | {"surface_heat_flux": flux}
    select_choices(solver.read_refusal(inputs), missing_value=[0])


def test_row_of_one_value_in_warm_water_needs_a_key(tmp_path: Path) -> None:
    dataset = make_field_with_patch(22 + RAMP, -1, size=0)
    dataset.thetao[0, 10, 10:15] = -1
    select_choices(read_initial_state(tmp_path, dataset, exit_code=2)[1], missing_value=[-1])


@pytest.mark.parametrize("cells", [np.s_[:3, :3], np.s_[10, 10:15]], ids=["edge", "row"])
def test_zeros_at_an_edge_or_in_a_row_need_a_key_only_beside_a_large_flux(
    solver: CommandSolver, cells: tuple[slice, ...]
) -> None:
    def write_inputs(flux_w_m2: float) -> dict[str, object]:
        dataset = make_field_with_patch(flux_w_m2, 0, size=0)
        dataset.thetao[(0, *cells)] = 0
        axis = np.arange(0.5, 40)
        flux = solver.write_input(dataset, units="W/m2", positive="down")
        return write_basin(solver, lat=axis, lon=axis) | {"surface_heat_flux": flux}

    select_choices(solver.read_refusal(write_inputs(200)), missing_value=[0])
    solver.compute_surface(write_inputs(60), dt_s=410)


@pytest.mark.parametrize("resolution_degrees", [0.5, 0.3])
def test_patch_is_found_on_a_finer_grid(tmp_path: Path, resolution_degrees: float) -> None:
    region = {"longitude": [1, 39], "latitude": [1, 39], "resolution_degrees": resolution_degrees}
    dataset = make_field_with_patch(4, 0)
    select_choices(
        read_initial_state(tmp_path, dataset, exit_code=2, region=region)[1], missing_value=[0]
    )
    read_initial_state(tmp_path, make_field_with_patch(1.5, 0), region=region)


def read_hourly_sunlight(
    solver: CommandSolver, is_water: np.ndarray, sunlight: np.ndarray, file_count: int
) -> np.ndarray:
    """Returns the flux of the middle row at the first record of `sunlight` [time][1][y][x]."""
    axes = {"lat": np.arange(40.0, 45), "lon": 10.0 + np.arange(sunlight.shape[-1])}
    dataset = make_dataset(sunlight, **axes)
    dataset["time"] = ("time", np.arange(len(sunlight)), {"units": "hours since 2019-1-1"})
    for index, records in enumerate(np.array_split(np.arange(len(sunlight)), file_count)):
        solver.write_input(dataset.isel(time=records), f"sun_{index}.nc")
    flux = make_input(path="sun_*.nc", convention="instants", **FLUX_KEYS)
    inputs = write_basin(solver, np.where(is_water, 10, np.nan), **axes)
    return (solver.compute_surface(inputs | {"surface_heat_flux": flux}, dt_s=410)[2] - 10) * 1e5


def make_morning(column_count: int, sunrise_column: int) -> np.ndarray:
    """Six hourly records, in the first of which the sun rises at `sunrise_column`."""
    columns = np.arange(column_count) + 15 * np.arange(6).reshape(-1, 1, 1, 1)
    return np.maximum(0, 10 * (columns - sunrise_column)) + np.zeros((5, 1))


def test_land_of_a_series_keeps_its_zeros_in_a_night(solver: CommandSolver) -> None:
    """A missing value would give the same flux there, but another identity of the job."""
    columns = np.arange(30)
    sunlight = np.reshape([0, 500], (-1, 1, 1, 1)) + np.zeros((5, 30))
    read_hourly_sunlight(solver, columns >= 2, np.where(columns >= 3, sunlight, 0), file_count=1)
    report = json.loads(Client().run("inputs", solver.directory / "job.toml", "--json").stdout)
    # The job's two columns of land in both records, and the file's third one by day.
    assert report["inputs"]["surface_heat_flux"]["values"]["missing_count"] == 5 * (2 + 3)


def test_polar_night_of_a_series_stays_in_its_bay(solver: CommandSolver) -> None:
    columns = np.arange(16)
    sunlight = make_morning(16, sunrise_column=3)[:1] * np.linspace(1, 2, 6).reshape(-1, 1, 1, 1)
    is_water = (columns >= 9) | (np.arange(5)[:, None] == 2)
    fluxes = read_hourly_sunlight(solver, is_water, np.where(is_water, sunlight, 0), file_count=1)
    np.testing.assert_allclose(fluxes, sunlight[0, 0, 2], atol=1e-3)


@pytest.mark.parametrize(("value", "corner_value"), [(4, np.nan), (-1, np.nan)])
def test_plateau_far_below_varying_water_needs_a_key(
    tmp_path: Path, value: float, corner_value: float
) -> None:
    dataset = make_field_with_patch(22 + RAMP, value)
    dataset.thetao[0, 0, 0] = corner_value
    select_choices(read_initial_state(tmp_path, dataset, exit_code=2)[1], missing_value=[value])


@pytest.mark.parametrize(
    ("island_fluxes", "eastern_flux", "needs_key"),
    [([0], -200, True), ([0, 0], -200, True), ([0, 30], -200, False), ([0], 200, False)],
    ids=["steady", "series", "dawn", "front"],
)
def test_single_zero_of_a_flux_needs_a_key_unless_the_flux_passes_through_it(
    solver: CommandSolver, island_fluxes: list[float], eastern_flux: float, needs_key: bool
) -> None:
    axis = np.arange(0.5, 40)
    values = np.where(axis > 11, eastern_flux, -200) + np.zeros((len(island_fluxes), 1, 40, 1))
    values[:, 0, 10, 10] = island_fluxes
    dataset = make_dataset(values, lat=axis, lon=axis)
    dataset["time"] = ("time", np.arange(len(values)), {"units": "hours since 2019-1-1"})
    flux = solver.write_input(dataset, units="W/m2", positive="down", convention="instants")
    inputs = write_basin(solver, lat=axis, lon=axis) | {"surface_heat_flux": flux}
    if needs_key:
        select_choices(solver.read_refusal(inputs, dt_s=410), missing_value=[0])
    else:
        assert solver.compute_surface(inputs, dt_s=410)[10, 10] == pytest.approx(10, abs=1e-7)


@pytest.mark.parametrize("file_spacing_degrees", [1, 2])
@pytest.mark.parametrize("last_island_flux", [0, 30])
def test_single_zero_of_a_flux_is_compared_across_files_and_grids(
    solver: CommandSolver, file_spacing_degrees: float, last_island_flux: float
) -> None:
    file_axis, axis = np.arange(0.1, 42, file_spacing_degrees), np.arange(1.5, 40)
    for hour, island_flux in enumerate([0, 0, last_island_flux]):
        dataset = make_dataset(np.full((1, 1, 1, 1), -200), lat=file_axis, lon=file_axis)
        dataset.thetao[0, 0, 10, 10] = island_flux
        dataset["time"] = ("time", [hour], {"units": "hours since 2019-1-1"})
        solver.write_input(dataset, f"flux_{hour}.nc")
    flux = make_input(path="flux_*.nc", units="W/m2", positive="down", convention="instants")
    inputs = write_basin(solver, lat=axis, lon=axis) | {"surface_heat_flux": flux}
    if last_island_flux == 0:
        select_choices(solver.read_refusal(inputs, dt_s=410), missing_value=[0])
        flux["missing_value"] = [0]
        assert solver.compute_surface(inputs, dt_s=410) == pytest.approx(10 - 200e-5, abs=1e-7)
    else:
        assert solver.compute_surface(inputs, dt_s=410).max() > 10 - 199e-5


def test_later_record_does_not_thaw_a_frozen_bay(solver: CommandSolver) -> None:
    columns = np.arange(12)
    is_water = (columns >= 4) | ((np.arange(5)[:, None] == 2) & (columns >= 2))
    records = np.maximum(0, 0.4 * (columns - 2)) * np.reshape([1, 1, 1.5], (-1, 1, 1))
    inputs = write_daily_forcing(solver, "surface_temperature", is_water, records, 60, land_value=0)
    assert read_first_record(solver, inputs)[2, 2] == pytest.approx(0, abs=1e-3)


def read_undecided_record(solver: CommandSolver, *forcing: object, **keys: object) -> np.ndarray:
    """Expects a refusal of land_value, and follows its advice for zeros that are data."""
    error = solver.read_refusal(write_daily_forcing(solver, *forcing, land_value=0, **keys))
    assert "frozen or dark, or the file's land" in error
    assert "missing_value = []. That key alone suffices only if the file has the job's" in error
    inputs = write_daily_forcing(solver, *forcing, missing_value=[], **keys)
    return read_first_record(solver, inputs)


def test_dark_sea_gets_no_daily_mean_sunlight_from_a_few_lit_cells(solver: CommandSolver) -> None:
    rows = np.arange(10)[:, None] + np.zeros(6)
    forcing = ("surface_heat_flux", rows % 9 == 0, np.stack([np.where(rows == 0, 12, 0)] * 3), 61)
    fluxes = read_undecided_record(solver, *forcing, convention="daily-means")
    assert np.abs(fluxes[9]).max() < 1e-3


def test_land_of_an_instant_polar_flux_needs_no_other_key(solver: CommandSolver) -> None:
    rows = np.arange(10)[:, None] + np.zeros(6)
    records = np.stack([np.where(rows < 9, 12, 0)] * 2)  # The file has land in the last row.
    inputs = write_daily_forcing(
        solver, "surface_heat_flux", (rows != 8), records, 61, land_value=0
    )
    assert read_first_record(solver, inputs)[9, 0] == pytest.approx(12, abs=0.1)


def test_land_value_far_from_freezing_is_no_ice(solver: CommandSolver) -> None:
    rows = np.arange(10)[:, None] + np.zeros(6)
    records = np.stack([np.where(rows == 0, 6, 50)] * 2)
    forcing = ("surface_temperature", rows % 9 == 0, records, 60)
    inputs = write_daily_forcing(solver, *forcing, land_value=50)
    assert read_first_record(solver, inputs)[9, 0] == pytest.approx(6, abs=1e-3)


def test_fjord_of_zeros_is_land_only_where_it_cannot_freeze(solver: CommandSolver) -> None:
    rows, columns = np.arange(8)[:, None], np.arange(20)
    is_warm_sea = (rows <= 1) & (columns < 8)
    is_water = is_warm_sea | (rows == 4) | (columns >= 12)
    records = np.stack([np.where(is_warm_sea, 6, np.maximum(0, 0.3 * (columns - 9)))] * 2)
    forcing = ("surface_temperature", is_water, records)
    assert np.abs(read_undecided_record(solver, *forcing, 60)[4, :10]).max() < 1e-3
    tropical_inputs = write_daily_forcing(solver, *forcing, 10, land_value=0)
    assert read_first_record(solver, tropical_inputs)[4, 0] == pytest.approx(6, abs=1e-3)


def test_only_sea_that_a_file_lacks_needs_missing_value(solver: CommandSolver) -> None:
    is_water = np.arange(6) + np.zeros((5, 1)) > 0
    forcing = ("surface_temperature", is_water, np.zeros((2, 5, 6)), 42)
    inputs = write_daily_forcing(solver, *forcing, land_value=0)
    assert "that sea is frozen" in solver.read_refusal(inputs)


def test_sea_that_a_warm_file_lacks_needs_missing_value(solver: CommandSolver) -> None:
    axes = {"lat": AXES["lat"], "lon": np.arange(10.0, 22)}
    surface = make_dataset(np.where(axes["lon"] < 17, 0, 18), **axes)
    inputs = write_basin(solver, np.where(np.isin(axes["lon"], [15, 16]), np.nan, 10), **axes)
    inputs["surface_temperature"] = solver.write_input(surface, land_value=0)
    assert "that sea is frozen" in solver.read_refusal(inputs)
