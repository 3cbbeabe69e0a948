"""The members of an ensemble as one object."""

from __future__ import annotations

import json
import math
import os
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote

from parareal._executable import Executable
from parareal._transport import Transport
from parareal.errors import RefusedError, RunFailedError
from parareal.records import FINAL_STATES, EnsembleStatus
from parareal.run import Run, format_fetch_options

if TYPE_CHECKING:
    import xarray

_REQUEST_THREAD_COUNT = 16
_MIN_POLL_PERIOD_S = 0.5
# Each poll reads the record of every member.
_POLL_PERIOD_PER_MEMBER_S = 0.01
_CANCEL_TIMEOUT_S = 280.0

Answer = TypeVar("Answer")


def read_ensemble_status(transport: Transport, name_or_id: str) -> EnsembleStatus:
    target = f"/v1/ensembles/{quote(name_or_id, safe='')}"
    return EnsembleStatus.parse_json(transport.request_json("GET", target))


class _MissingMember(Run):
    """Keeps the index of a member without a run. Every use of it raises RefusedError."""

    def __init__(self, member_index: int) -> None:
        self._member_index = member_index

    def __repr__(self) -> str:
        return f"<missing member {self._member_index}>"

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__") or name == "_member_index":  # As pickle looks up.
            raise AttributeError(name)
        raise RefusedError(f"member_index={self._member_index} was deleted, or never submitted")


def list_member_runs(status: EnsembleStatus, get_run: Callable[[str], Run]) -> list[Run]:
    """Returns one element for each member index."""
    runs: list[Run] = [_MissingMember(index) for index in range(status.member_count)]
    for member in status.members:
        assert member.ensemble is not None
        runs[member.ensemble.member_index] = get_run(member.run_id)
    return runs


class Ensemble(list[Run]):
    """A handle from `Client.submit_ensemble` or `Client.get_ensemble`.

    As a list, it has the members' runs in member order. Each method that reads the ensemble's
    status replaces a retried member by its retry. A deleted member keeps its index, and raises
    RefusedError when it is used.
    """

    def __init__(
        self,
        ensemble_id: str | None,
        runs: Iterable[Run],
        transport: Transport,
        executable: Executable,
    ) -> None:
        super().__init__(runs)
        self._ensemble_id = ensemble_id
        self._transport = transport
        self._executable = executable

    @property
    def ensemble_id(self) -> str:
        if self._ensemble_id is None:
            raise RefusedError(
                "the runs form no ensemble; expected a job with `ensemble`, first submitted with "
                "release 0.5.0 or later"
            )
        return self._ensemble_id

    def get_status(self) -> EnsembleStatus:
        status = read_ensemble_status(self._transport, self.ensemble_id)
        runs = {run.run_id: run for run in self if not isinstance(run, _MissingMember)}
        self[:] = list_member_runs(status, lambda run_id: runs.get(run_id) or self._get_run(run_id))
        return status

    def wait_until_ended(self, *, timeout_s: float | None = None) -> EnsembleStatus:
        """Returns once no member is queued or running, whatever their outcomes.

        Raises:
            TimeoutError: If a member is still active after `timeout_s`.
        """
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while True:
            status = self.get_status()
            if all(member.state in FINAL_STATES for member in status.members):
                return status
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                raise TimeoutError(
                    f"ensemble {self.ensemble_id} has the members {status.state_counts} after "
                    f"timeout_s={timeout_s}"
                )
            period_s = max(_MIN_POLL_PERIOD_S, _POLL_PERIOD_PER_MEMBER_S * len(self))
            time.sleep(min(period_s, remaining_s))

    def wait_until_complete(self, *, timeout_s: float | None = None) -> EnsembleStatus:
        """As `wait_until_ended`, and then raises RunFailedError unless all members are complete."""
        status = self.wait_until_ended(timeout_s=timeout_s)
        if status.state != "complete":
            raise RunFailedError(
                f"ensemble {self.ensemble_id} has ended with the members {status.state_counts}"
            )
        return status

    def cancel(self) -> EnsembleStatus:
        """Members that have ended keep their outcomes."""
        # With the IDs, an attempt that a node executes late cannot cancel a later retry.
        body = json.dumps({"run_ids": self._list_run_ids()}).encode()
        target = f"/v1/ensembles/{self.ensemble_id}/cancel"
        return EnsembleStatus.parse_json(
            self._transport.request_json("POST", target, body, extra_timeout_s=_CANCEL_TIMEOUT_S)
        )

    def update(self, **values: Any) -> None:
        """Calls `Run.update` for each member."""
        self._apply_operation(lambda run: run.update(**values))

    def hold(self) -> None:
        self._apply_operation(Run.hold)

    def release(self) -> None:
        self._apply_operation(Run.release)

    def retry(self) -> list[Run]:
        """Retries the failed and cancelled members, and returns their new runs."""
        retries = self._apply_operation(Run.retry, states=("failed", "cancelled"))
        self.get_status()
        return retries

    def delete(self) -> None:
        """Deletes all members' runs permanently, with those that were retried."""
        runs = map(self._get_run, self._list_run_ids())
        with ThreadPoolExecutor(_REQUEST_THREAD_COUNT) as executor:
            list(executor.map(Run.delete, runs))

    def fetch_netcdf(self, path: str | os.PathLike[str], **options: Any) -> Path:
        """Writes all members as one file, with the dimension `member` and their settings.

        The options are those of `Run.fetch_netcdf`. With `partial=True`, the records that a member
        lacks are NaN.
        """
        output_path = Path(path).absolute()
        arguments = format_fetch_options(output_path, **options)
        self._executable.run_command("fetch", "", {**arguments, "ensemble": self.ensemble_id})
        return output_path

    def open_dataset(self, path: str | os.PathLike[str], **options: Any) -> xarray.Dataset:
        """Calls `fetch_netcdf`, and opens the file with xarray, which reads it lazily."""
        from parareal import _datasets  # Its imports are optional, and checked before the download.

        return _datasets.open_dataset(
            path, lambda: self.fetch_netcdf(path, **options), "ensemble_id", [self.ensemble_id]
        )

    def _get_run(self, run_id: str) -> Run:
        return Run(run_id, self._transport, self._executable)

    def _list_run_ids(self) -> list[str]:
        """Includes the retried runs."""
        target = f"/v1/runs?brief=1&ensemble={self.ensemble_id}"
        return [
            run["run_id"]
            for run in self._transport.request_json("GET", target)["runs"]
            if run["ensemble"]["ensemble_id"] == self.ensemble_id
        ]

    def _apply_operation(
        self, operation: Callable[[Run], Answer], states: tuple[str, ...] | None = None
    ) -> list[Answer]:
        """An error for one member is raised after the others are done."""
        members = self.get_status().members
        with ThreadPoolExecutor(_REQUEST_THREAD_COUNT) as executor:
            futures = [
                executor.submit(operation, self._get_run(member.run_id))
                for member in members
                if states is None or member.state in states
            ]
        return [future.result() for future in futures]
