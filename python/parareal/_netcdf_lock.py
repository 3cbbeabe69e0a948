"""The lock for every call of netCDF4, whose C libraries are not thread-safe."""

import threading

from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK


class _NetcdfLock:
    """xarray's own lock, which it holds only to transfer values, made reentrant."""

    def __init__(self) -> None:
        self._thread_state = threading.local()

    def __enter__(self) -> None:
        depth = getattr(self._thread_state, "depth", 0)
        if depth == 0:
            NETCDF4_PYTHON_LOCK.acquire()
        self._thread_state.depth = depth + 1

    def __exit__(self, *exception: object) -> None:
        self._thread_state.depth -= 1
        if self._thread_state.depth == 0:
            NETCDF4_PYTHON_LOCK.release()

    def __reduce__(self) -> str:
        return "NETCDF_LOCK"


NETCDF_LOCK = _NetcdfLock()
