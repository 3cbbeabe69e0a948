"""The lock for every call of netCDF4, whose C libraries are not thread-safe."""

import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK


class _NetcdfLock:
    """xarray's own lock, which it holds only to transfer values, made reentrant."""

    def __init__(self) -> None:
        self._thread_state = threading.local()
        self._deferred_calls: deque[Callable[[], object]] = deque()

    def call_when_free(self, function: Callable[[], object]) -> None:
        """Calls `function` with the lock: now, or else at its next release. Never blocks."""
        self._deferred_calls.append(function)
        self._run_deferred_calls()

    def acquire(self, blocking: bool = True) -> bool:
        """Only a finalizer does not block, and it may have interrupted this thread's own call."""
        depth = getattr(self._thread_state, "depth", 0)
        if depth == 0 and not self._acquire_shared_lock(blocking):
            return False
        if depth > 0 and not blocking and not getattr(self._thread_state, "is_finalizing", False):
            return False
        self._thread_state.depth = depth + 1
        return True

    def release(self) -> None:
        self._release_once()
        self._run_deferred_calls()

    def _run_deferred_calls(self) -> None:
        if getattr(self._thread_state, "depth", 0) > 0:
            return
        while self._deferred_calls and self.acquire(blocking=False):
            self._thread_state.is_finalizing = True
            try:
                with suppress(IndexError):  # Another thread has taken the last call.
                    self._deferred_calls.popleft()()
            finally:
                self._thread_state.is_finalizing = False
                self._release_once()

    def _release_once(self) -> None:
        self._thread_state.depth -= 1
        if self._thread_state.depth == 0:
            NETCDF4_PYTHON_LOCK.release()

    @staticmethod
    def _acquire_shared_lock(blocking: bool) -> bool:
        # After a failure, xarray's combined lock would keep the parts that it has acquired.
        if not blocking and any(lock.locked() for lock in NETCDF4_PYTHON_LOCK.locks):
            return False
        return bool(NETCDF4_PYTHON_LOCK.acquire(blocking))

    def __enter__(self) -> None:
        self.acquire()

    def __exit__(self, *exception: object) -> None:
        self.release()

    def __reduce__(self) -> str:
        return "NETCDF_LOCK"


NETCDF_LOCK = _NetcdfLock()
