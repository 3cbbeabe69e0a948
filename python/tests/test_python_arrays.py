"""An xarray object reaches the client with the numbers and attributes of its NetCDF file."""

from pathlib import Path
from typing import Any

import netCDF4
import numpy
import parareal
import pytest
import xarray
from parareal._arrays import store_input_arrays
from parareal._datasets import open_dataset
from parareal._jobs import normalize_job
from support.harness import BINARY_DIRECTORY
from support.netcdf_files import make_dataset


def read_stored_input(entry: object) -> Any:
    """Returns the variable of the temporary file, without decoding it."""
    job: Any
    with store_input_arrays({"model": {"inputs": {"field": entry}}}) as job:
        table = job["model"]["inputs"]["field"]
        return xarray.load_dataset(table["path"], decode_cf=False)[table["variable"]]


@pytest.mark.parametrize(
    "attributes",
    [
        {"units": "days"},
        {"units": "seconds"},
        {"units": "days since 2000-01-01"},
        {"units": "days since 2000-01-01", "calendar": "noleap"},
    ],
)
def test_decoded_times_keep_the_numbers_of_their_file(
    tmp_path: Path, attributes: dict[str, str]
) -> None:
    values = [60.5, 120, 3600]
    xarray.Dataset({"time": ("time", values, attributes)}).to_netcdf(tmp_path / "input.nc")
    dataset = xarray.load_dataset(tmp_path / "input.nc")
    for entry in (dataset.time, {"data": dataset, "variable": "time"}):
        variable = read_stored_input(entry)
        assert variable.values.tolist() == values
        assert attributes.items() <= variable.attrs.items()


@pytest.mark.parametrize("dtype", ["timedelta64[D]", "datetime64[D]"])
def test_times_without_units_are_refused(dtype: str) -> None:
    with pytest.raises(parareal.RefusedError, match="units"):
        read_stored_input(xarray.DataArray(numpy.array([1, 2], dtype=dtype)))


def test_decoded_grid_mapping_is_kept(tmp_path: Path) -> None:
    mapping = {"grid_mapping_name": "rotated_latitude_longitude"}
    variables = {"field": ("x", [1.0], {"grid_mapping": "crs"}), "crs": ((), 0, mapping)}
    xarray.Dataset(variables).to_netcdf(tmp_path / "input.nc")
    array = xarray.load_dataset(tmp_path / "input.nc", decode_coords="all").field
    assert read_stored_input(array).attrs["grid_mapping"] == "crs"


@pytest.mark.parametrize(
    ("stored_type", "land_value", "keys"),
    [
        ("i2", 0, {"missing_value": [0]}),
        ("i2", 0, {}),
        ("i2", None, {"missing_value": [-0.40033]}),
        ("f4", None, {}),
    ],
)
def test_unpacked_array_has_the_land_of_its_file(
    tmp_path: Path, stored_type: str, land_value: int | None, keys: dict[str, object]
) -> None:
    """Without a `land_value`, land has the default fill value of `stored_type`."""
    path = tmp_path / "input.nc"
    dataset = make_dataset(10, lat=numpy.arange(10.0), lon=numpy.arange(12.0))
    dataset.to_netcdf(path)
    values = numpy.ma.array(numpy.random.default_rng(0).uniform(8, 20, dataset.thetao.shape))
    values[..., :4] = numpy.ma.masked if land_value is None else land_value
    with netCDF4.Dataset(path, "a") as file:
        variable = file.createVariable("packed", stored_type, dataset.thetao.dims)
        variable.units = "degC"
        if stored_type == "i2":
            variable.setncatts({"scale_factor": 0.00047, "add_offset": 15.00016})
        variable[:] = values

    def summarize_report(entry: dict[str, object]) -> tuple[int, int]:
        job = {"steps": 1, "slices": 1, "model": {"inputs": {"initial_temperature": entry | keys}}}
        report = parareal.inspect_inputs(job, executable=BINARY_DIRECTORY / "parareal")
        summary = report["inputs"]["initial_temperature"]["values"]
        return summary["missing_count"], len(report["missing_keys"])

    array = xarray.load_dataset(path).packed
    original = array.copy(deep=True)
    expected = summarize_report({"path": path, "variable": "packed"})
    assert expected != (0, 0)
    assert summarize_report({"data": array}) == expected
    assert array.identical(original)


def test_coordinate_is_an_input_under_its_own_name() -> None:
    array = xarray.Dataset(coords={"field": [5.0, 15.0]}).field
    assert read_stored_input(array).values.tolist() == [5, 15]


def test_element_of_an_ensembles_run_ids_is_text() -> None:
    dataset = xarray.Dataset(coords={"run_id": ("member", ["first", "second"])})
    assert normalize_job({"continue_from": dataset.run_id[1]})["continue_from"] == "second"


def test_zarr_path_is_refused_before_the_download() -> None:
    with pytest.raises(parareal.RefusedError, match="open_zarr"):
        open_dataset("result.zarr", lambda: pytest.fail("it was downloaded"), "run_id", [])


def load_packed_array(path: Path, codes: list[int], scale: float, offset: float) -> Any:
    attributes = {"scale_factor": scale, "add_offset": offset}
    xarray.Dataset({"flux": ("x", numpy.array(codes, "i2"), attributes)}).to_netcdf(path)
    return xarray.load_dataset(path).flux


@pytest.mark.parametrize("divisor", [86400, 1e12])
def test_array_that_is_converted_in_place_has_no_packing_error(
    tmp_path: Path, divisor: float
) -> None:
    array = load_packed_array(tmp_path / "input.nc", [-30000, -1001, 20003], 422, 422 * 30000.0)
    array[1] = 1234.5
    assert read_stored_input(array).attrs["parareal_packing_error"] >= 211
    array /= divisor
    assert "parareal_packing_error" not in read_stored_input(array).attrs


@pytest.mark.parametrize("shift", [5, 5.002])
def test_value_that_is_shifted_in_place_is_no_fill_value(tmp_path: Path, shift: float) -> None:
    array = load_packed_array(tmp_path / "input.nc", [-32766, -32267, 100], 0.01, 340)
    array -= shift
    assert read_stored_input(array).values.tolist() == array.values.tolist()


def test_default_fill_value_of_a_packing_needs_a_decision(tmp_path: Path) -> None:
    first = load_packed_array(tmp_path / "first.nc", [-32766, 0], 0.01, 340)
    second = load_packed_array(tmp_path / "second.nc", [-32766, 0], 0.01, 339.99)
    array = xarray.concat([first, second], "x")
    with pytest.raises(parareal.RefusedError, match=r"missing_value=\[12.33\]"):
        read_stored_input(array)
    masked_values = read_stored_input({"data": array, "missing_value": [12.33]}).values
    assert numpy.isnan(masked_values).tolist() == [False, False, True, False]
    array.encoding["_FillValue"] = None
    assert read_stored_input(array).values.tolist() == array.values.tolist()


def test_numbers_may_have_the_dtype_object() -> None:
    array = xarray.DataArray(numpy.array([1.5, 2.5], dtype=object))
    assert read_stored_input(array).values.tolist() == [1.5, 2.5]


def test_attribute_overrides_the_encoding() -> None:
    array = xarray.DataArray([1.0], attrs={"grid_mapping": "own"})
    array.encoding["grid_mapping"] = "decoded"
    assert read_stored_input(array).attrs["grid_mapping"] == "own"
