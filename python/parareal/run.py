"""One run's progress and results."""

from __future__ import annotations

import contextlib
import datetime
import json
import math
import os
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal
from urllib.parse import quote

from parareal._certificates import CertificateChecker, check_problem, has_provisional_problem
from parareal._executable import Executable
from parareal._jobs import format_deadline
from parareal._transport import Transport
from parareal._warnings import warn_caller
from parareal.errors import RefusedError, RunFailedError, SubmissionWarning
from parareal.records import FINAL_STATES, AcceptedSlice, Delivery, LogEntry, Priority, RunStatus

if TYPE_CHECKING:
    import xarray

_LONG_POLL_S = 10.0
# The last output of an ended run may still be on its way to the holders.
_FINAL_LOG_POLL_S = 1.0
_PREFETCH_COUNT = 4
# A retry copies the job's inputs, and requeues its continuations.
_RETRY_TIMEOUT_S = 280.0
_MAX_PREFETCH_SIZE_BYTES = 512 << 20

Deadline = datetime.datetime | datetime.time | datetime.timedelta | str
Series = Literal["means", "snapshots", "states"]
Region = Mapping[str, float | Sequence[float]]


def format_states(states: str | Iterable[str]) -> str:
    return states if isinstance(states, str) else ",".join(states)


def _format_condition(states: str | Iterable[str] | None) -> str:
    return "" if states is None else f"?expected_state={quote(format_states(states), safe='')}"


def _format_region(region: Region) -> str:
    def format_limits(limits: float | Sequence[float]) -> str:
        # A string is a sequence too, of its digits.
        if isinstance(limits, Sequence) and not isinstance(limits, str | bytes):
            return ":".join(map(str, limits))
        return str(limits)

    return ",".join(f"{name}={format_limits(limits)}" for name, limits in region.items())


def format_fetch_options(
    output_path: Path,
    *,
    region: Region | None = None,
    variables: str | Sequence[str] = (),
    **options: object,
) -> dict[str, object]:
    """Returns the options of `parareal fetch` for the arguments of `Run.fetch_netcdf`."""
    return {
        "output": output_path,
        "region": _format_region(region) if region else None,
        "variables": (variables if isinstance(variables, str) else ",".join(variables)) or None,
        **{name.replace("_", "-"): value for name, value in options.items()},
    }


class Run:
    """A handle from `Client.submit_job` or `Client.get_run`."""

    def __init__(
        self,
        run_id: str,
        transport: Transport,
        executable: Executable,
        problem_sha256: str | None = None,
    ) -> None:
        self.run_id = run_id
        self._problem_sha256 = problem_sha256
        self._target = f"/v1/runs/{quote(run_id, safe='')}"
        self._transport = transport
        self._executable = executable
        self._cached_details: dict[str, Any] | None = None

    def __repr__(self) -> str:
        return f"Run({self.run_id!r})"

    def get_status(self) -> RunStatus:
        return RunStatus.parse_json(self._transport.request_json("GET", self._target))

    def iterate_slices(
        self, first_slice_index: int = 0, *, timeout_s: float | None = None
    ) -> Iterator[AcceptedSlice]:
        """Yields each slice once, in time order, as soon as it is saved.

        Ends only if the run is complete.

        Raises:
            RunFailedError: After the last saved slice of a failed or cancelled run, or at a
                certificate that contradicts the job or its predecessor.
            TimeoutError: If the run is still active `timeout_s` after the iteration began.
        """
        for batch in self._iterate_batches(first_slice_index, timeout_s):
            yield from batch

    def iterate_states(
        self, first_slice_index: int = 0, *, timeout_s: float | None = None
    ) -> Iterator[tuple[AcceptedSlice, memoryview]]:
        """Like `iterate_slices`, with the result of `read_state` for each slice.

        A few states are downloaded ahead, in parallel, while the caller processes the current one.
        With the job key keep_every_slices, only the kept slices are yielded, since the others may
        be released at any time.
        """
        with ThreadPoolExecutor(_PREFETCH_COUNT) as executor:
            for slices in self._iterate_batches(first_slice_index, timeout_s):
                batch = [accepted for accepted in slices if self._keeps_state(accepted)]
                downloads = (executor.submit(self.read_state, accepted) for accepted in batch)
                size_bytes = max([1, *(accepted.size_bytes for accepted in batch)])
                fitting_count = _MAX_PREFETCH_SIZE_BYTES // size_bytes
                prefetch_count = max(1, min(_PREFETCH_COUNT, fitting_count))
                pending_downloads = deque(islice(downloads, prefetch_count))
                for accepted in batch:
                    state = pending_downloads.popleft().result()
                    pending_downloads.extend(islice(downloads, 1))
                    yield accepted, state

    def wait_until_complete(self, *, timeout_s: float | None = None) -> RunStatus:
        """Returns the status of the complete run. Raises as `iterate_slices` does."""
        list(self.iterate_slices(timeout_s=timeout_s))
        return self.get_status()

    def wait_until_delivered(self, *, timeout_s: float | None = None) -> Delivery:
        """Returns once the run is complete and the store of its `deliver_to` has confirmed it.

        Raises:
            RefusedError: If the job has no `deliver_to`.
            RunFailedError: Once the saved slices of a failed or cancelled run are delivered.
            TimeoutError: If the run is not delivered after `timeout_s`.
        """
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while True:
            wait_s = min(_LONG_POLL_S, max(0, deadline - time.monotonic()))
            target = f"{self._target}/delivery?wait_s={wait_s:.3f}"
            answer = self._transport.request_json("GET", target, extra_timeout_s=wait_s)
            delivery = Delivery.parse_json(answer)
            if delivery.state == "delivered":
                self.wait_until_complete()
                return delivery
            if time.monotonic() >= deadline:
                cause = f": {delivery.error}" if delivery.error else ""
                raise TimeoutError(
                    f"run {self.run_id} has delivered {delivery.slice_count} slices after "
                    f"timeout_s={timeout_s}{cause}"
                )

    def iterate_logs(
        self, *, slice_index: int | None = None, follow: bool = False
    ) -> Iterator[LogEntry]:
        """Yields the model's output so far, by slice. With `follow`, goes on until the run ends."""
        slice_query = "" if slice_index is None else f"&slice={slice_index}"
        offsets_by_stream_id: dict[str, int] = {}
        cursor, wait_s = "", 0.0
        while True:
            target = f"{self._target}/logs?cursor={cursor}&wait_s={wait_s}{slice_query}"
            answer = self._transport.request_json("GET", target, extra_timeout_s=wait_s)
            for entry in answer["entries"]:
                offset_bytes = offsets_by_stream_id.get(entry["stream_id"], 0)
                if (end_offset_bytes := entry["offset_bytes"] + entry["size_bytes"]) > offset_bytes:
                    offsets_by_stream_id[entry["stream_id"]] = end_offset_bytes
                    yield LogEntry.parse_json(entry, entry["offset_bytes"] - offset_bytes)
            if not follow or (wait_s == _FINAL_LOG_POLL_S and not answer["entries"]):
                return
            cursor = answer["cursor"]
            wait_s = _FINAL_LOG_POLL_S if answer["state"] in FINAL_STATES else _LONG_POLL_S

    def read_logs(self, *, slice_index: int | None = None) -> str:
        """Returns the text of the entries of `iterate_logs`, with a line that marks each gap."""
        parts: list[str] = []
        for entry in self.iterate_logs(slice_index=slice_index):
            if entry.omitted_bytes > 0:
                line_end = "\n" if parts and not parts[-1].endswith("\n") else ""
                parts.append(f"{line_end}[{entry.omitted_bytes} bytes omitted]\n")
            parts.append(entry.text)
        return "".join(parts)

    def read_state(self, accepted_slice: AcceptedSlice) -> memoryview:
        """Downloads the slice's end state from a holder, and checks its digest.

        Returns read-only float64 values in the model's shape, such as (nz, ny, nx), with 0 on
        land. `numpy.asarray` wraps them without a copy.

        Raises:
            RefusedError: If keep_every_slices has released the state.
        """
        if self._has_command_model():
            raise ValueError("a command model's state is files; expected an array: use fetch_files")
        content = self._transport.download_blob(
            f"{self._target}/blobs/{accepted_slice.sha256}",
            accepted_slice.sha256,
            accepted_slice.holder_urls,
            expected_size_bytes=accepted_slice.size_bytes,
        )
        return content.cast("d", self._details["state_shape"])

    def read_variables(self, accepted_slice: AcceptedSlice) -> dict[str, memoryview]:
        """As `read_state`, for a model with several variables: each by name, in its own shape."""
        if not self._details.get("state_variables"):
            raise ValueError("the run's state has one variable; expected several: use read_state")
        content = self.read_state(accepted_slice).cast("B")
        variables = {}
        for variable in self._details["state_variables"]:
            size_bytes = 8 * math.prod(variable["shape"])
            variables[variable["name"]] = content[:size_bytes].cast("d", variable["shape"])
            content = content[size_bytes:]
        return variables

    def fetch_netcdf(
        self,
        path: str | os.PathLike[str],
        *,
        step: int | None = None,
        every: int | None = None,
        partial: bool = False,
        series: Series | None = None,
        region: Region | None = None,
        variables: str | Sequence[str] = (),
        chain: bool = False,
        chain_from: str | None = None,
        unverified: bool = False,
    ) -> Path:
        """Writes the result as CF NetCDF: the job's [output], or else each slice's end state.

        Args:
            path: The file to create or replace.
            step: Only the state after this many steps.
            every: The state at every multiple of this many steps.
            partial: Permits a run that is not complete. The file is then labelled as partial.
            series: Only this series. By default, snapshots beside means go to NAME.snapshots.nc.
            region: Inclusive ranges, such as {"latitude": (30, 45), "depth_index": 0}.
            variables: Only these state variables and integrals.
            chain: Joins the run with all runs that it continues, with one mean per period.
            chain_from: As `chain`, from the run with this ID on.
            unverified: Permits a plug-in's run from before release 0.4.0, and labels the file so.
        """
        output_path = Path(path).absolute()
        options = format_fetch_options(
            output_path,
            step=step,
            every=every,
            partial=partial,
            series=series,
            region=region,
            variables=variables,
            chain=chain,
            chain_from=chain_from,
            unverified=unverified,
        )
        self._executable.run_command("fetch", self.run_id, options)
        return output_path

    def fetch_files(
        self,
        directory: str | os.PathLike[str],
        *,
        step: int | None = None,
        every: int | None = None,
        partial: bool = False,
        chain: bool = False,
    ) -> Path:
        """Writes a command model's own files, as `slice_00000/state/` and `slice_00000/outputs/`.

        Args:
            directory: Where to write the slices and `run.json`.
            step: Only the files of the launch that ends at this step.
            every: Only the states at multiples of this many steps and the last, and all outputs.
            partial: Permits a run that is not complete. The directory is then labelled as partial.
            chain: Joins the run with all runs that it continues.
        """
        if not self._has_command_model():
            raise ValueError("the run's job has no model.command; use fetch_netcdf")
        path = Path(directory).absolute()
        options = {"output": path, "step": step, "every": every, "partial": partial, "chain": chain}
        self._executable.run_command("fetch", self.run_id, options)
        return path

    def fetch_restart(
        self,
        path: str | os.PathLike[str],
        *,
        slice_index: int | Literal["last"] | None = None,
        step: int | None = None,
        partial: bool = False,
    ) -> Path:
        """Writes the final state as a file for the job key {"continue_from": {"path": path}}.

        Args:
            path: The file to create or replace.
            slice_index: The end state of this saved slice instead. The run need not be complete.
            step: The state after this many steps instead.
            partial: Permits a run that is not complete, whose last saved slice is the default.
        """
        restart_path = Path(path).absolute()
        options = {"restart": restart_path, "slice": slice_index, "step": step, "partial": partial}
        self._executable.run_command("fetch", self.run_id, options)
        return restart_path

    def open_dataset(
        self,
        path: str | os.PathLike[str],
        *,
        step: int | None = None,
        every: int | None = None,
        partial: bool = False,
        series: Series | None = None,
        region: Region | None = None,
        variables: str | Sequence[str] = (),
        chain: bool = False,
        chain_from: str | None = None,
        unverified: bool = False,
    ) -> xarray.Dataset:
        """Calls `fetch_netcdf`, and opens the file with xarray, which reads it lazily."""
        from parareal import _datasets  # Its imports are optional, and checked before the download.

        return _datasets.open_dataset(
            path,
            lambda: self.fetch_netcdf(
                path,
                step=step,
                every=every,
                partial=partial,
                series=series,
                region=region,
                variables=variables,
                chain=chain,
                chain_from=chain_from,
                unverified=unverified,
            ),
            "run_id",
            # A chain's step may belong to any of its runs.
            self._list_chain_ids() if step is not None and (chain or chain_from) else [self.run_id],
        )

    def update(
        self,
        *,
        priority: Priority | None = None,
        deadline: Deadline | Literal["none"] | None = None,
        retention_days: float | Literal["none"] | None = None,
        expected_state: str | Iterable[str] | None = None,
    ) -> RunStatus:
        """Changes the given job keys durably. "none" removes a deadline or a retention period.

        With `expected_state`, which is as `state` in `Client.list_runs`, a run in any other state
        stays unchanged, and RefusedError is raised. That also holds for `hold`, `release`, `cancel`
        and `delete`.
        """
        values = {
            "priority": priority,
            "deadline": format_deadline(deadline),
            "retention_days": retention_days,
        }
        change = {
            key: None if value == "none" else value
            for key, value in values.items()
            if value is not None
        }
        return self._change_control(
            "PATCH", self._target + _format_condition(expected_state), change
        )

    def hold(self, *, expected_state: str | Iterable[str] | None = None) -> RunStatus:
        """Frees the run's slots until `release`, and keeps its saved slices."""
        return self._change_control(
            "POST", f"{self._target}/hold{_format_condition(expected_state)}", {}
        )

    def release(self, *, expected_state: str | Iterable[str] | None = None) -> RunStatus:
        return self._change_control(
            "POST", f"{self._target}/release{_format_condition(expected_state)}", {}
        )

    def retry(self, *, request_id: str | None = None) -> Run:
        """Returns a new run of this failed or cancelled one, which reuses its saved slices.

        The continuations that waited for this run are requeued too. Repeating the call returns the
        same run, unless `request_id` differs.
        """
        # A delayed request that another node has refused could restart a run that ends later.
        status = self._find_status()
        if status is not None and status.state not in FINAL_STATES:
            raise RefusedError(
                f"run_id={self.run_id} has not ended; expected a failed or cancelled run"
            )
        body = json.dumps({} if request_id is None else {"request_id": request_id}).encode()
        answer = self._transport.request_json(
            "POST", f"{self._target}/retry", body, extra_timeout_s=_RETRY_TIMEOUT_S
        )
        for message in answer["warnings"]:
            warn_caller(message, SubmissionWarning)
        return Run(answer["run_id"], self._transport, self._executable)

    def cancel(self, *, expected_state: str | Iterable[str] | None = None) -> RunStatus:
        """Returns the outcome, which is not "cancelled" if the run had already ended."""
        # A delayed request for an unknown run could cancel one that is submitted later.
        self.get_status()
        target = f"{self._target}/cancel{_format_condition(expected_state)}"
        return RunStatus.parse_json(self._transport.request_json("POST", target))

    def delete(self, *, expected_state: str | Iterable[str] | None = None) -> None:
        """Cancels the run if it is active, and removes its data permanently."""
        if self._find_status() is not None:  # As in `cancel`.
            self._transport.request_json("DELETE", self._target + _format_condition(expected_state))

    def _find_status(self) -> RunStatus | None:
        """Returns None if the run was deleted."""
        try:
            return self.get_status()
        except RefusedError as error:
            if str(error).endswith("was deleted"):
                return None
            raise

    def _list_chain_ids(self) -> list[str]:
        """This run and its predecessors, up to one that is deleted."""
        run_ids = [self.run_id]
        with contextlib.suppress(RefusedError):
            while True:
                status = self._transport.request_json("GET", f"/v1/runs/{run_ids[-1]}")
                if status.get("predecessor_run_id", run_ids[0]) in run_ids:
                    break
                run_ids.append(status["predecessor_run_id"])
        return run_ids

    def _keeps_state(self, accepted_slice: AcceptedSlice) -> bool:
        end_index = accepted_slice.slice_index + 1
        interval: int = self._details.get("keep_every_slices", 1)
        return end_index % interval == 0 or end_index == int(self._details["slice_count"])

    def _change_control(self, method: str, target: str, change: Mapping[str, object]) -> RunStatus:
        # With the version, an attempt that a node executes late cannot undo a later change.
        version = self._transport.request_json("GET", self._target)["control_version"]
        body = json.dumps({**change, "expected_control_version": version}).encode()
        answer = self._transport.request_json(method, target, body)
        for message in answer.get("warnings", []):
            warn_caller(message, SubmissionWarning)
        return RunStatus.parse_json(answer)

    def _iterate_batches(
        self, first_slice_index: int, timeout_s: float | None
    ) -> Iterator[list[AcceptedSlice]]:
        deadline = math.inf if timeout_s is None else time.monotonic() + timeout_s
        checker: CertificateChecker | None = None
        while True:
            wait_s = min(_LONG_POLL_S, max(0, deadline - time.monotonic()))
            checked_count = checker.checked_count if checker else 0
            target = f"{self._target}/slices?from={checked_count}&wait_s={wait_s:.3f}"
            answer = self._transport.request_json("GET", target, extra_timeout_s=wait_s)
            is_last_answer = time.monotonic() >= deadline
            # Until a slice is saved, the problem may be provisional.
            if checker or answer["slices"] or answer["state"] == "complete":
                checker = checker or CertificateChecker(self._details, self._download_input)
                for entry in answer["slices"]:
                    checker.check_next(entry)
                yield [
                    AcceptedSlice.parse_json(entry)
                    for entry in answer["slices"]
                    if entry["slice_index"] >= first_slice_index
                ]
                if answer["state"] == "complete":
                    checker.check_complete()
                    return
            if answer["state"] in FINAL_STATES:
                raise RunFailedError(self._describe_failure(answer))
            # The caller may have spent the time since an earlier answer.
            if is_last_answer:
                raise TimeoutError(
                    f"run {self.run_id} has saved {answer['accepted_count']} of "
                    f"{answer['slice_count']} slices after timeout_s={timeout_s}"
                )

    # Before Python 3.12, cached_property holds one lock for all instances.
    @property
    def _details(self) -> dict[str, Any]:
        if self._cached_details is None:
            details: dict[str, Any] = self._transport.request_json("GET", f"{self._target}?job=1")
            check_problem(details, self._problem_sha256)
            if has_provisional_problem(details):
                return details
            self._cached_details = details
        return self._cached_details

    def _has_command_model(self) -> bool:
        return bool(
            self._details["model_version"].startswith("command")
            and not self._details["state_shape"]
        )

    def _download_input(self, sha256: str) -> memoryview:
        holder_names = self._details.get("record_holders", ())
        target = f"{self._target}/blobs/{sha256}"
        return self._transport.download_blob(target, sha256, [], holder_names)

    def _describe_failure(self, answer: dict[str, Any]) -> str:
        if answer["state"] == "cancelled":
            return f"run {self.run_id} was cancelled"
        return f"run {self.run_id} failed ({answer['error']['code']}): {answer['error']['message']}"
