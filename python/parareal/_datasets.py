"""Lazy datasets that never read another file than the one that they opened."""

import os
from pathlib import Path

import netCDF4
import xarray

from parareal.errors import PararealError


def _get_file_identity(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_ino, status.st_mtime_ns


def _open_same_file(path: Path, identity: tuple[int, int], mode: str) -> netCDF4.Dataset:
    if _get_file_identity(path) != identity:
        raise PararealError(
            f"path={path} was replaced after open_dataset; give each run its own path, or call "
            "load() before the next download"
        )
    return netCDF4.Dataset(path, mode)


def open_dataset(path: Path) -> xarray.Dataset:
    """xarray opens a closed file again by its path whenever a value is read."""
    manager = xarray.backends.CachingFileManager(
        _open_same_file, path, _get_file_identity(path), mode="r"
    )
    store = xarray.backends.NetCDF4DataStore(manager, mode="r")  # type: ignore[no-untyped-call]
    # The default decoder of xarray 2023.01 raises ValueError for an empty noleap axis.
    has_records = len(manager.acquire().dimensions["time"]) > 0  # type: ignore[no-untyped-call]
    dataset = xarray.open_dataset(store, use_cftime=None if has_records else True)
    dataset.encoding["source"] = os.fspath(path)
    return dataset
