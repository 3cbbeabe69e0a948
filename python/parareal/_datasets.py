"""Lazy datasets that never read another file than the one that they opened."""

import os
import threading
import weakref
from collections.abc import Callable
from pathlib import Path

import netCDF4
import xarray

from parareal._netcdf_lock import NETCDF_LOCK
from parareal.errors import PararealError, RefusedError

_PATH_LOCKS: "weakref.WeakValueDictionary[Path, threading.Lock]" = weakref.WeakValueDictionary()


def _get_file_identity(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_ino, status.st_mtime_ns


def _make_replacement_error(path: Path) -> PararealError:
    return PararealError(
        f"path={path} was replaced after open_dataset; give each run its own path, or call "
        "load() before the next download"
    )


def _open_same_file(path: Path, identity: tuple[int, int], mode: str) -> netCDF4.Dataset:
    def check_identity() -> None:
        if _get_file_identity(path) != identity:
            raise _make_replacement_error(path)

    check_identity()
    try:
        file = netCDF4.Dataset(path, mode)
    except (KeyError, OSError, RuntimeError):
        check_identity()  # The library opens the path several times.
        raise
    try:
        check_identity()
    except PararealError:
        file.close()
        raise
    return file


class _FileManager(xarray.backends.CachingFileManager):
    """The finalizer of the base class leaves the file open if another thread has the lock."""

    def __del__(self) -> None:
        NETCDF_LOCK.call_when_free(super().__del__)


def _open_result(path: Path, id_name: str, expected_ids: list[str]) -> xarray.Dataset:
    # xarray opens a closed file again by its path whenever a value is read.
    manager = _FileManager(
        _open_same_file, path, _get_file_identity(path), mode="r", lock=NETCDF_LOCK
    )
    file = manager.acquire()  # type: ignore[no-untyped-call]
    # Another process may have replaced the download already.
    if not getattr(file, id_name, "").startswith(tuple(map(str.lower, expected_ids))):
        manager.close()  # type: ignore[no-untyped-call]
        raise _make_replacement_error(path)
    store = xarray.backends.NetCDF4DataStore(  # type: ignore[no-untyped-call]
        manager, mode="r", lock=NETCDF_LOCK
    )
    # The default decoder of xarray 2023.01 raises ValueError for an empty noleap axis.
    has_records = len(file.dimensions["time"]) > 0
    dataset = xarray.open_dataset(store, use_cftime=None if has_records else True)
    dataset.encoding["source"] = os.fspath(path)
    return dataset


def open_dataset(
    path: str | os.PathLike[str], fetch: Callable[[], Path], id_name: str, expected_ids: list[str]
) -> xarray.Dataset:
    """Opens the file that `fetch` writes to `path`, if its `id_name` is in `expected_ids`."""
    if Path(path).suffix.lower() == ".zarr":
        raise RefusedError(
            f"path={path} is Zarr; expected a NetCDF file, or call fetch_netcdf and "
            "xarray.open_zarr"
        )
    with NETCDF_LOCK:
        path_lock = _PATH_LOCKS.setdefault(Path(path).resolve(), threading.Lock())
    with path_lock:
        output_path = fetch()
        with NETCDF_LOCK:
            return _open_result(output_path, id_name, expected_ids)
