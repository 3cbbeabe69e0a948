"""Inputs that a job gives as xarray objects."""

import contextlib
import sys
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from parareal.errors import RefusedError

# The attributes that xarray moves to `encoding`, other than those of the packing and the storage.
_DECODED_ATTRIBUTE_NAMES = frozenset(
    {"units", "calendar", "grid_mapping", "bounds", "climatology", "cell_measures", "formula_terms"}
)


@contextlib.contextmanager
def store_input_arrays(job: Mapping[str, object]) -> Iterator[Mapping[str, object]]:
    """Yields `job`, with a temporary NetCDF file for each xarray object in model.inputs."""
    model = job.get("model")
    inputs = model.get("inputs") if isinstance(model, Mapping) else None
    if not isinstance(model, Mapping) or not isinstance(inputs, Mapping):
        yield job
        return
    with tempfile.TemporaryDirectory() as directory:
        entries = {
            name: _store_entry(name, entry, Path(directory, f"input-{index}.nc"))
            for index, (name, entry) in enumerate(inputs.items())
        }
        yield {**job, "model": {**model, "inputs": entries}}


def _store_entry(name: str, entry: object, path: Path) -> object:
    xarray: Any = sys.modules.get("xarray")  # Without it, the caller has no such object.
    if hasattr(entry, "__array__"):  # A NumPy array is refused below.
        entry = {"data": entry}
    if not isinstance(entry, Mapping) or "data" not in entry:
        return entry
    keys = {key: value for key, value in entry.items() if key != "data"}
    data = entry["data"]
    if xarray is None or not isinstance(data, xarray.DataArray | xarray.Dataset) or "path" in keys:
        raise RefusedError(
            f"model.inputs.{name}.data has type {type(data).__name__}; expected a DataArray or "
            "Dataset of xarray, and no key path"
        )
    variable = keys.setdefault("variable", name)
    if isinstance(data, xarray.DataArray):
        while variable in data.coords or variable in data.dims:
            variable = keys["variable"] = f"{variable}_"
        data = data.to_dataset(name=variable)
    elif variable not in data:
        raise RefusedError(
            f"model.inputs.{name}.variable={variable!r}; expected one of {list(data.data_vars)}"
        )
    data = data.copy().compute()  # A lazy array takes xarray's lock itself.
    if data[variable].dtype.kind == "f" and variable not in data.indexes:
        data[variable] = _apply_stored_type(name, data[variable], keys.get("missing_value"))
    data[variable].attrs = _unpack_valid_range(data[variable].attrs, data[variable].encoding)
    data[variable].encoding = _select_encoding(name, data[variable])
    _write_dataset(data, path)
    return keys | {"path": path}


def _apply_stored_type(name: str, array: Any, missing_value: object) -> Any:
    """Handles the default fill value of the array's file, and states the error of its packing."""
    from netCDF4 import default_fillvals

    numpy: Any = sys.modules["numpy"]  # xarray has imported it.
    encoding = array.encoding
    stored_type = numpy.dtype(encoding.get("dtype", array.dtype))
    scale, offset = float(encoding.get("scale_factor", 1)), float(encoding.get("add_offset", 0))
    epsilon = float(numpy.finfo(array.dtype).eps)
    is_integer = stored_type.kind in "iu"
    array = array.variable.to_base_variable().copy(deep=False)
    may_have_fill_value = "_FillValue" not in encoding | array.attrs and "_Unsigned" not in encoding
    if is_integer:
        # An operation in place, such as `array /= 86400`, keeps the encoding.
        values = numpy.unique(array.values[numpy.isfinite(array.values)]).astype(float)
        codes = numpy.round((values - offset) / (scale or 1))
        is_packed = abs(codes * scale + offset - values) <= 2 * epsilon * (
            abs(values) + abs(offset)
        )
        if 2 * numpy.unique(codes[is_packed]).size <= values.size:
            return array
        if "scale_factor" in encoding:
            array.attrs["parareal_packing_error"] = abs(scale) / 2 + epsilon * abs(offset)
        limits = numpy.iinfo(stored_type)
        may_have_fill_value &= limits.min <= codes.min() and codes.max() <= limits.max
    if may_have_fill_value and stored_type.itemsize > 1 and stored_type.str[1:] in default_fillvals:
        value = numpy.float64(default_fillvals[stored_type.str[1:]] * scale + offset)
        tolerance = abs(scale) / 2 if is_integer else epsilon * abs(value)
        is_fill_value = abs(array.values - value) <= tolerance
        is_declared = any(
            isinstance(number, numpy.number | int | float) and abs(number - value) <= tolerance
            for number in numpy.ravel(missing_value)
        )
        # xarray.concat keeps the encoding of its first array, in which data of the others may have
        # this value.
        if is_integer and is_fill_value.any() and not is_declared:
            raise RefusedError(
                f"model.inputs.{name} has the value {value:.12g}, which is the default fill value "
                f"of its encoding; expected missing_value=[{value:.12g}] if it marks missing "
                'values, or encoding["_FillValue"] = None if it is data'
            )
        array.values = numpy.where(is_fill_value, numpy.nan, array.values)
    return array


def _select_encoding(name: str, array: Any) -> dict[str, Any]:
    """Omits the packing of the array's own file, which would round values changed since."""
    encoding = {
        key: value
        for key, value in array.encoding.items()
        if key in _DECODED_ATTRIBUTE_NAMES and key not in array.attrs
    }
    has_date_objects = array.dtype.kind == "O" and any(
        hasattr(value, "year") for value in array.values.flat
    )
    if array.dtype.kind not in "mM" and not has_date_objects:  # timedelta64 or datetime64.
        return encoding
    if "units" not in encoding:
        raise RefusedError(
            f"model.inputs.{name} has dtype={array.dtype}; expected numbers, or dates or durations "
            'with encoding["units"]'
        )
    return encoding | {"dtype": "float64"}


def _write_dataset(dataset: Any, path: Path) -> None:
    """As to_netcdf, which does not lock the creation of the file and of its variables."""
    from xarray.backends import NetCDF4DataStore

    from parareal._netcdf_lock import NETCDF_LOCK

    with NETCDF_LOCK:
        store = NetCDF4DataStore.open(  # type: ignore[no-untyped-call]
            path, mode="w", lock=NETCDF_LOCK
        )
        with contextlib.closing(store):
            dataset.dump_to_store(store)


def _unpack_valid_range(
    attributes: Mapping[str, Any], encoding: Mapping[str, Any]
) -> dict[str, Any]:
    """Returns `attributes` with their valid range in the units of the decoded values."""
    numpy: Any = sys.modules["numpy"]  # xarray has imported it.
    result = dict(attributes)
    is_unsigned = str(encoding.get("_Unsigned")).lower() == "true"
    if not is_unsigned and encoding.keys().isdisjoint({"scale_factor", "add_offset"}):
        return result
    scale, offset = float(encoding.get("scale_factor", 1)), float(encoding.get("add_offset", 0))
    stored_type = numpy.dtype(encoding.get("dtype", float))
    limits = [result.pop("valid_min", None), result.pop("valid_max", None)]
    if numpy.size(result.get("valid_range")) == len(limits):
        limits = list(result.pop("valid_range"))
    for limit, direction in zip(limits, (-1, 1), strict=True):
        if numpy.asarray(limit).dtype.kind not in "iuf":  # Absent, or text.
            continue
        value, is_lower = float(limit), direction < 0
        if stored_type.kind == "f":
            value, is_lower = value * scale + offset, direction * scale < 0
        elif numpy.asarray(limit).dtype.kind == "f" and "scale_factor" in encoding:
            value += direction * abs(scale)  # It is unpacked, and so subject to the rounding.
        else:
            value += 2 ** (8 * stored_type.itemsize) if is_unsigned and value < 0 else 0
            # Half a step keeps the limit itself valid, however xarray rounded it.
            value, is_lower = (value + direction / 2) * scale + offset, direction * scale < 0
        result["valid_min" if is_lower else "valid_max"] = value
    return result
