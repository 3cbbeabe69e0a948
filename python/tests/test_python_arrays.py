"""An xarray object reaches the client with the numbers and attributes of its NetCDF file."""

from pathlib import Path
from typing import Any

import numpy
import parareal
import pytest
import xarray
from parareal._arrays import store_input_arrays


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
