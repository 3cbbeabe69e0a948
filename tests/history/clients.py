"""The concurrent clients. They generate requests and leave all judgement to the checker."""

import dataclasses
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .command_client import CommandClient
from .http_client import HttpClient
from .operations import JsonObject, Operation, Result
from .store import StoreClient
from .timeline import CONTROL_KINDS, OUTCOMES, is_successful
from .workload import make_conflicting_job

_RETRY_INTERVAL_S = 0.1
_READ_INTERVAL_S = 0.05
_COMMAND_PROBABILITY = 0.3
_CONFLICT_PROBABILITY = 0.3
_HOLD_PERIOD = 5
_MAX_HOLD_DURATION_S = 2
_RECENT_RUN_COUNT = 12
_HTTP_KINDS = ("slices", "continue", "data_set", "delete_data_set")
# Only the executable can submit a job with one of these keys.
_CLIENT_KEYS = {"model_files", "forcing_seed"}
# The action that races with each run's progress, in turn. Most runs must complete.
_INTERRUPTIONS = (None, "cancel", None, None, "delete", None, "cancel_last_slice", None, None)


@dataclasses.dataclass
class Session:
    """The state that all clients share."""

    http: HttpClient
    command: CommandClient
    store: StoreClient | None = None
    controls_runs: bool = False  # Whether analysts also hold, update and retry runs.
    # Set when no further job may be submitted, and when all clients must return.
    load_ended: threading.Event = dataclasses.field(default_factory=threading.Event)
    clients_stopped: threading.Event = dataclasses.field(default_factory=threading.Event)
    run_ids: list[str] = dataclasses.field(default_factory=list)
    submissions: list[JsonObject] = dataclasses.field(default_factory=list)
    # The requests that verify each acknowledged continuation.
    continuations: list[JsonObject] = dataclasses.field(default_factory=list)

    def read_store(self, run: JsonObject) -> None:
        if self.store:
            self.store.read_run(run)


def send_until_answered(
    session: Session, kind: str, request: JsonObject, client: CommandClient | None = None
) -> Operation:
    """Repeats the request, by default over HTTP, until it is answered or the clients stop."""
    while True:
        operation = (client or session.http).send_request(kind, request)
        if operation.result != Result.INDETERMINATE or session.clients_stopped.is_set():
            return operation
        time.sleep(_RETRY_INTERVAL_S)


class Analyst:
    """Submits one job at a time, follows it, and cancels, fetches, verifies or deletes it."""

    def __init__(self, session: Session, jobs: Iterator[JsonObject], index: int, seed: int) -> None:
        self._session = session
        self._jobs = jobs
        self._index = index
        self._generator = random.Random(seed)

    def run_jobs(self) -> None:
        for job_index, job in enumerate(self._jobs, self._index):
            data_set = self._import_data_set(job) if "forcing_seed" in job else None
            if submission := self._submit_job(job):
                if data_set:
                    self._send_request("delete_data_set", data_set)
                self._follow_run(submission, job_index)
            if data_set:
                self._send_until_answered("delete_data_set", data_set)
                self._send_until_answered("data_set", data_set)
            if self._session.load_ended.is_set():
                return

    def _import_data_set(self, job: JsonObject) -> JsonObject | None:
        """Races a deletion with the first submission, and imports again if the deletion wins."""
        data_set = self._run_import(job)
        if data_set is None:
            return None
        submission = {"request_id": job["name"], "job": dict(job), "races_deletion": True}
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(self._send_until_answered, "submit", submission)
            time.sleep(self._generator.uniform(0, 0.3))
            deletion = self._send_until_answered("delete_data_set", data_set)
        future.result()
        if deletion.result == Result.CONFLICT:
            return data_set
        # The refused submission may have left a cancelled run under its request ID.
        job["name"] += "-again"
        return self._run_import(job)

    def _run_import(self, job: JsonObject) -> JsonObject | None:
        name = {"name": job["model"]["inputs"]["data_set"]}
        response = self._send_until_answered("import", name | {"job": job}).response
        if "data_set_id" not in response:
            return None
        data_set = name | {"data_set_id": response["data_set_id"]}
        self._send_until_answered("data_set", data_set)
        return data_set

    def _continue_run(self, run: JsonObject, job: JsonObject) -> None:
        """Continues a random slice just as the run completes and is thinned."""
        self._poll_slices(run, job["slices"] - self._generator.randrange(2))
        name = job["name"] + "-continuation"
        continuation = {"name": name, "steps": 14, "slices": 2, "model": job["model"]}
        continuation["predecessor_run_id"] = run["run_id"]
        continuation["predecessor_slice"] = self._generator.randrange(job["slices"] - 1)
        submission = self._send_until_answered(
            "continue", {"request_id": name, "job": continuation}
        )
        if submission.is_ok:
            later_run = {"run_id": submission.response["run_id"]}
            self._poll_slices(later_run, continuation["slices"] + 1)
            self._session.continuations.append(later_run | {"recompute": True})

    def _submit_job(self, job: JsonObject) -> Operation | None:
        """Races a submission with a duplicate or a conflicting one, and returns the winner."""
        is_conflicting = self._generator.random() < _CONFLICT_PROBABILITY
        jobs = [job, make_conflicting_job(job) if is_conflicting else job]
        requests = [{"request_id": job["name"], "job": candidate} for candidate in jobs]
        # This attempt is abandoned while the node is likely to be processing it.
        if not _CLIENT_KEYS & job.keys():
            self._session.http.send_request(
                "submit", requests[-1], timeout_s=self._generator.uniform(0.002, 0.1)
            )
        operations = self._send_concurrently([("submit", request) for request in requests])
        winner = next((operation for operation in operations if operation.is_ok), None)
        if winner:
            self._session.run_ids.append(winner.response["run_id"])
            self._session.submissions.append(winner.request)
        return winner

    def _follow_run(self, submission: Operation, job_index: int) -> None:
        interruption = _INTERRUPTIONS[job_index % len(_INTERRUPTIONS)]
        run, job = {"run_id": submission.response["run_id"]}, submission.request["job"]
        self._send_request("list", {})
        if interruption:
            is_late = interruption == "cancel_last_slice"
            slice_count = job["slices"] - 1 if is_late else self._generator.randrange(job["slices"])
            self._poll_slices(run, slice_count)
            kind = "delete" if interruption == "delete" else "cancel"
            self._send_concurrently([("cancel", run), (kind, run)])
            if kind == "cancel" and self._session.controls_runs:
                self._retry_run(run, job)
        elif self._session.controls_runs and job_index % _HOLD_PERIOD == 2:
            self._hold_run(run, job)
        elif "keep_every_slices" in job and "peak_current_m_s" in job["model"]:
            self._continue_run(run, job)
        if interruption != "delete":
            self._watch_run(run)
            self._read_results(run, job)
        # The first run stays, so that every history has a complete one.
        if interruption == "delete" or (self._generator.random() < 0.15 and job_index > 0):
            self._send_until_answered("delete", run)
        self._send_until_answered("submit", submission.request)
        self._send_request(
            "submit", submission.request | {"job": job | {"steps": 2 * job["steps"]}}
        )

    def _hold_run(self, run: JsonObject, job: JsonObject) -> None:
        self._poll_slices(run, self._generator.randrange(job["slices"]))
        self._send_until_answered("hold", run)
        priority = self._generator.choice(("low", "normal", "urgent"))
        self._send_until_answered("update", run | {"priority": priority})
        self._send_request("status", run)
        time.sleep(self._generator.uniform(0, _MAX_HOLD_DURATION_S))
        self._send_until_answered("release", run)

    def _retry_run(self, run: JsonObject, job: JsonObject) -> None:
        """Races two retries of a cancelled run, and then sometimes its deletion with the retry."""
        status = self._send_until_answered("status", run)
        if status.response.get("state") != "cancelled" or "retention_days" in job:
            return
        retries = self._send_concurrently([("retry", {"source_id": run["run_id"]})] * 2)
        if not is_successful(retries[0]):
            return
        retry = {"run_id": retries[0].response["run_id"]}
        self._session.run_ids.append(retry["run_id"])
        if self._generator.random() < 0.5:
            self._send_until_answered("delete", run)
        self._watch_run(retry)
        self._read_results(retry, job)

    def _poll_slices(self, run: JsonObject, slice_count: int) -> None:
        """Returns once `slice_count` slices are saved, or the run cannot get that far."""
        saved_count = 0
        while saved_count < slice_count:
            poll = self._send_until_answered(
                "slices", run | {"from_slice": saved_count, "wait_s": 2}
            )
            if not poll.is_ok or poll.response["state"] in OUTCOMES or self._is_stopped():
                return
            saved_count = poll.response["accepted_count"]

    def _watch_run(self, run: JsonObject) -> None:
        """Watches to the outcome with repeated interruptions, resuming at or before the gap."""
        from_slice = 0
        while not self._is_stopped():
            watch = self._session.command.watch_run(
                run | {"from_slice": from_slice}, self._generator.uniform(1, 15)
            )
            if watch.result != Result.INDETERMINATE:
                return
            accepted_count = sum(event["event"] == "accepted" for event in watch.response["events"])
            from_slice = max(0, from_slice + accepted_count - self._generator.randrange(3))
            self._session.command.send_request(
                "fetch", run | {"partial": self._generator.random() < 0.7}
            )

    def _read_results(self, run: JsonObject, job: JsonObject) -> None:
        command = self._session.command
        command.send_request("fetch", run)
        command.send_request("fetch", run | {"step": self._generator.randrange(1, job["steps"])})
        command.send_request("verify", run | {"recompute": "keep_every_slices" in job})

    def _send_concurrently(self, requests: list[tuple[str, JsonObject]]) -> list[Operation]:
        with ThreadPoolExecutor(len(requests)) as executor:
            return list(executor.map(lambda pair: self._send_until_answered(*pair), requests))

    def _send_until_answered(self, kind: str, request: JsonObject) -> Operation:
        while True:
            operation = self._send_request(kind, request)
            if operation.result != Result.INDETERMINATE or self._is_stopped():
                return operation
            time.sleep(_RETRY_INTERVAL_S)

    def _send_request(self, kind: str, request: JsonObject) -> Operation:
        is_command = kind not in _HTTP_KINDS and self._generator.random() < _COMMAND_PROBABILITY
        is_command |= kind in (*CONTROL_KINDS, "retry")
        if is_command or _CLIENT_KEYS & request.get("job", {}).keys():
            return self._session.command.send_request(kind, request)
        return self._session.http.send_request(kind, request)

    def _is_stopped(self) -> bool:
        return self._session.clients_stopped.is_set()


def read_random_runs(session: Session, seed: int) -> None:
    """Reads mostly recent runs through random nodes until the clients are stopped."""
    generator = random.Random(seed)
    while not session.clients_stopped.wait(_READ_INTERVAL_S):
        if not session.run_ids:
            continue
        is_recent = generator.random() < 0.8
        run_ids = session.run_ids[-_RECENT_RUN_COUNT:] if is_recent else session.run_ids
        run = {"run_id": generator.choice(run_ids)}
        status = session.http.send_request("status", run)
        if "delivery" in status.response:
            session.read_store(run)
        draw = generator.random()
        if draw < 0.02:
            session.http.send_request("list", {})
        elif draw < 0.05:
            session.command.send_request("status", run)
        elif draw < 0.4 and status.is_ok:
            from_slice = max(0, status.response["accepted_count"] - generator.randrange(1, 8))
            slices = session.http.send_request(
                "slices", run | {"from_slice": from_slice, "wait_s": 0}
            )
            if slices.is_ok and slices.response["slices"]:
                certificate = generator.choice(slices.response["slices"])
                names = certificate.keys() & {"sha256", "start_sha256", "diagnostics_sha256"}
                digest = certificate[generator.choice(sorted(names))]
                session.http.send_request("blob", run | {"sha256": digest})
