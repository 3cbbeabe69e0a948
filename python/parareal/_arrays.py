"""Inputs that a job gives as xarray objects."""

import contextlib
import sys
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from parareal.errors import RefusedError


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
        data = data.to_dataset(name=variable)
    elif variable not in data:
        raise RefusedError(
            f"model.inputs.{name}.variable={variable!r}; expected one of {list(data.data_vars)}"
        )
    data = data.copy()
    # The packing of the array's own file would round values that were changed since.
    data[variable].encoding = {}
    _write_dataset(data, path)
    return keys | {"path": path}


def _write_dataset(dataset: Any, path: Path) -> None:
    """As to_netcdf, which does not lock the creation of the file and of its variables."""
    from xarray.backends import NetCDF4DataStore

    from parareal._netcdf_lock import NETCDF_LOCK

    dataset = dataset.compute()  # A lazy array takes xarray's lock itself.
    with NETCDF_LOCK:
        store = NetCDF4DataStore.open(  # type: ignore[no-untyped-call]
            path, mode="w", lock=NETCDF_LOCK
        )
        with contextlib.closing(store):
            dataset.dump_to_store(store)
