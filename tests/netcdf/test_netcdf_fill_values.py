"""Fill values do not become data, and holes in the data do not become land."""

import netCDF4
import numpy as np
import pytest
from support.input_advice import select_choices
from support.netcdf_files import (
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_flux,
    read_initial_state,
    write_basin,
    write_flux,
)

AXES = {"lat": 30.0 + np.arange(16), "lon": 10.0 + np.arange(16)}
NOONS = np.datetime64("2019-01-01T12") + 24 * np.arange(5)


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


@pytest.mark.parametrize("file_count", [1, 5])
@pytest.mark.parametrize(("units", "zero"), [("degC", 0), ("K", 273.15)])
def test_record_of_zeros_needs_the_key_missing_value(solver, file_count, units, zero):
    dataset = make_records(NOONS, zero + np.array([3, 3, 0, 3, 3]), units=units)
    for indexes in np.split(np.arange(5), file_count):
        solver.write_input(dataset.isel(time=indexes), f"sst_{indexes[0]}.nc")
    message = solver.read_refusal({"surface_temperature": make_input(path="sst_*.nc")})
    assert "2019-01-03 12:00" in message and "missing_value" in message
    assert solver.read_forcing("2019-01-03 12:00", path="sst_*.nc", missing_value=[]) == 0


@pytest.mark.parametrize("resolution", [0.25, 1, 2])
@pytest.mark.parametrize(("units", "zero"), [("degC", 0), ("K", 273.15)])
def test_zeros_in_warm_water_need_the_key_missing_value(tmp_path, resolution, units, zero):
    dataset = make_dataset(zero + 20, **AXES)
    dataset.thetao[0, 1, 1] = np.nan
    dataset.thetao[0, 6:10, 6:10] = zero
    region = {"longitude": [10, 24], "latitude": [30, 44], "resolution_degrees": resolution}
    keys = {"units": units}
    _, message = read_initial_state(tmp_path, dataset, keys, exit_code=2, region=region)
    assert f"missing_value = [{zero}]" in message
    result, _ = read_initial_state(tmp_path, dataset, keys | {"missing_value": zero}, region=region)
    assert result.temperature.min() == pytest.approx(20)


def test_rounded_polar_temperatures_keep_their_zeros(solver):
    values = np.round(np.linspace(-1.5, 4, 16) + 0.1 * np.arange(5).reshape(-1, 1, 1, 1))
    dataset = make_dataset(values, **AXES).assign_coords(time=NOONS.astype("datetime64[ns]"))
    dataset.thetao[..., -1, -1] = np.nan
    inputs = write_basin(solver, **AXES) | {
        "surface_temperature": solver.write_input(dataset, missing_value=[])
    }
    model = {"start_date": "2019-01-03 12:00", "restoring_time_days": 1.0000001}
    assert solver.compute_surface(inputs, **model)[0] == pytest.approx(values[2, 0, 0], abs=1e-3)


@pytest.mark.parametrize(("fill_value", "stored_value"), [(1e20, 0), (-99999, 31073)])
def test_fill_value_that_packing_lost_needs_the_key_missing_value(
    solver, tmp_path, fill_value, stored_value
):
    """The file is as `ncpdq` writes it."""
    dataset = make_dataset([stored_value, 1024])
    dataset["thetao"] = dataset.thetao.astype("i2").assign_attrs(
        scale_factor=1 / 1024, add_offset=9.0, XFillValue=np.float32(fill_value)
    )
    path = tmp_path / "input.nc"
    dataset.to_netcdf(path, format="NETCDF3_64BIT")
    path.write_bytes(path.read_bytes().replace(b"XFillValue", b"_FillValue"))
    land_value = 9 + stored_value / 1024
    message = solver.read_refusal({"initial_temperature": make_input()})
    assert f"missing_value = [{land_value:.15g}]" in message
    surface = solver.compute_surface({"initial_temperature": make_input(missing_value=land_value)})
    assert list(np.isnan(surface[0])) == [True, False]


@pytest.mark.parametrize(
    ("value_type", "attribute_type"), [(float, np.float32), (np.float32, float)]
)
def test_missing_value_matches_in_either_precision(solver, tmp_path, value_type, attribute_type):
    dataset = make_dataset([float(value_type(-999.9)), 50])
    inputs = write_flux(solver, dataset, units="W/m2", positive="down")
    with netCDF4.Dataset(tmp_path / "input.nc", "a") as file:
        file["thetao"].setncatts({"missing_value": attribute_type(-999.9)})
    inputs["surface_heat_flux"]["allow_missing"] = True
    assert list(read_flux(solver, inputs)) == [50, 50]


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(("longitude", "value"), [(0, np.nan), (360, np.nan), (360, 0), (0, 4)])
def test_repeated_longitude_takes_the_column_with_values(tmp_path, direction, longitude, value):
    longitudes = np.arange(0.0, 361, 10)[::direction]
    dataset = make_dataset(np.where(longitudes == longitude, value, 3), lon=longitudes)
    assert (read_initial_state(tmp_path, dataset)[0].temperature == 3).all()


@pytest.mark.parametrize(
    ("patch", "fraction"),
    [
        (np.s_[:, 7, 7], 0.0042),
        (np.s_[:, 7:9, 1:3], 0.017),
        (np.s_[1, 7:9, 1:3], 0.0084),
        (np.s_[1], 0.51),
    ],
    ids=["island", "coast", "slope", "last-level"],
)
def test_missing_initial_values_do_not_turn_water_into_land(tmp_path, patch, fraction):
    dataset = make_dataset(10, depth=(5.0, 15.0), lat=(np.arange(16) - 7.5) / 10, lon=AXES["lon"])
    dataset.thetao[..., 0] = np.nan
    dataset["deptho"] = (("lat", "lon"), 2 * dataset.thetao.values[0], {"units": "m"})
    read_initial_state(tmp_path, dataset)
    dataset.thetao[patch] = np.nan
    for keys in ({}, {"max_dry_fraction": 0.9 * fraction}):
        select_choices(
            read_initial_state(tmp_path, dataset, keys, exit_code=2)[1], max_dry_fraction=fraction
        )
    for keys in ({"max_dry_fraction": fraction}, {"allow_missing": True}):
        result, _ = read_initial_state(tmp_path, dataset, keys)
        np.testing.assert_array_equal(result.temperature[0], dataset.thetao)


@pytest.mark.parametrize(
    ("region", "is_refused"),
    [
        ({}, True),
        ({"max_depth_m": 3000}, True),
        ({"levels_m": [250, 750, 1250]}, True),
        ({"max_depth_m": 1500}, False),
        ({"max_depth_m": 1200}, False),
        ({"levels_m": [100, 300]}, False),
    ],
)
def test_ocean_does_not_end_where_its_file_does(tmp_path, region, is_refused):
    dataset = make_dataset(10, depth=(250.0, 750.0, 1250.0))
    dataset["deptho"] = (("lat", "lon"), np.full((2, 2), 4000), {"units": "m"})
    keys = {"allow_missing": True}
    _, message = read_initial_state(
        tmp_path, dataset, keys, exit_code=2 * is_refused, region=region
    )
    assert ("max_depth_m = 1500" in message) == is_refused
    read_initial_state(tmp_path, dataset, {"max_dry_fraction": 0.63}, region=region)


def test_undeclared_fill_value_is_offered_as_a_key(tmp_path):
    dataset = make_dataset([10, np.float32(1e20)])
    keys = {"missing_value": [float(np.float32(1e20))]}
    select_choices(read_initial_state(tmp_path, dataset, exit_code=2)[1], **keys)
    assert list(read_initial_state(tmp_path, dataset, keys)[0].sea_mask[0, 0]) == [1, 0]


def test_bathymetry_with_contradictory_names_needs_the_key_positive(solver):
    floor = make_dataset([-10, 300])
    floor.thetao.attrs = {
        "units": "m",
        "standard_name": "sea_floor_depth",
        "long_name": "Elevation",
    }
    inputs = write_basin(solver) | {"bathymetry": solver.write_input(floor)}
    select_choices(solver.read_refusal(inputs), positive="up")
    inputs["bathymetry"]["positive"] = "up"
    assert list(np.isnan(solver.compute_surface(inputs)[0])) == [False, True]


@pytest.mark.parametrize("file_format", ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"])
@pytest.mark.parametrize("record_variable_count", [0, 1, 2])
def test_truncated_file_with_header_padding_is_refused(
    solver, tmp_path, file_format, record_variable_count
):
    path = tmp_path / "input.nc"
    with netCDF4.Dataset(path, "w", format=f"NETCDF3_{file_format}") as file:
        file.comment = "x" * 4096
        for name in ("lat", "lon"):
            file.createDimension(name, 3)
            file.createVariable(name, "f8", name)[:] = [10, 11, 12]
        file.createVariable("thetao", "f8", ("lat", "lon"))[:] = 7
        file.createDimension("record", None)
        for data_type in ["i2", "f4"][:record_variable_count]:
            file.createVariable(data_type, data_type, ("record", "lat"))[:] = np.ones((4, 3))
        del file.comment
    assert solver.read_forcing("2019-01-01", units="degC") == 7
    path.write_bytes(path.read_bytes()[:-4])
    assert "truncated" in solver.read_refusal({"surface_temperature": make_input(units="degC")})


def test_degree_sign_may_be_in_latin_1(solver, tmp_path):
    solver.write_input(make_dataset(7))
    with netCDF4.Dataset(tmp_path / "input.nc", "a") as file:
        file["thetao"].units = "°C".encode("latin-1")
    assert solver.read_forcing("2019-01-01") == 7


@pytest.mark.parametrize("time_index", [0, 1, 2])
def test_missing_initial_value_that_an_adjacent_record_has_is_refused(tmp_path, time_index):
    dataset = make_records(np.datetime64("2019-01-10T12") + 24 * np.arange(3), [20] * 3)
    dataset.thetao[:, 0, 0, 0] = np.nan
    dataset.thetao[time_index, 0, 0, 1] = np.nan
    keys = {"time_index": time_index}
    assert "another record has one" in read_initial_state(tmp_path, dataset, keys, exit_code=2)[1]
    result, _ = read_initial_state(tmp_path, dataset, keys | {"allow_missing": True})
    assert np.isnan(result.temperature).sum() == 2
    result, _ = read_initial_state(tmp_path, dataset, {"time_index": (time_index + 1) % 3})
    assert np.isnan(result.temperature).sum() == 1
