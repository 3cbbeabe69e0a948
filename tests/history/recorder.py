"""Records a history in three phases: load, completion of the open runs, and a final audit."""

import dataclasses
import functools
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from .client_config import ClientConfig
from .clients import Analyst, Session, read_random_runs
from .command_client import CommandClient
from .command_runs import run_command_jobs
from .http_client import HttpClient
from .operations import HistoryWriter, Operation, Result, read_clock
from .store import StoreClient
from .timeline import is_settled
from .tokens import use_tokens
from .workload import Workload

_AUDIT_THREAD_COUNT = 8
_AUDIT_RETRY_INTERVAL_S = 0.5


@dataclasses.dataclass(frozen=True)
class RecorderOptions:
    executable: Path
    workload: Workload
    analyst_count: int
    reader_count: int
    seed: int
    # The limit for the open runs to end after the load phase, and again for the audit.
    recovery_timeout_s: float


def record_history(
    config: ClientConfig,
    options: RecorderOptions,
    history: HistoryWriter,
    run_load_phase: Callable[[Session], object],
    store: StoreClient | None = None,
    shrink_cluster: Callable[[], None] = lambda: None,
) -> None:
    """Submits jobs until `run_load_phase` returns. All faults must have ended by then."""
    with tempfile.TemporaryDirectory() as model_directory:
        session = Session(
            HttpClient(config, history, options.seed),
            CommandClient(options.executable, config, history, options.seed, Path(model_directory)),
            store,
            controls_runs=options.workload.has_night_keys,
        )
        _run_clients(session, options, history, run_load_phase)
        shrink_cluster()
        history.append_note("audit_start")
        _audit_cluster(session, read_clock() + options.recovery_timeout_s)


def _run_clients(
    session: Session,
    options: RecorderOptions,
    history: HistoryWriter,
    run_load_phase: Callable[[Session], object],
) -> None:
    session.http.send_request("cluster", {})
    clients = (run_command_jobs, use_tokens) if options.workload.has_night_keys else ()
    with ThreadPoolExecutor(
        options.analyst_count + options.reader_count + len(clients)
    ) as executor:
        analysts = [
            executor.submit(analyst.run_jobs) for analyst in _create_analysts(session, options)
        ]
        analysts += [executor.submit(client, session, options.seed) for client in clients]
        readers = [
            executor.submit(read_random_runs, session, options.seed * 1000 + index)
            for index in range(options.reader_count)
        ]
        try:
            run_load_phase(session)
            history.append_note("load_end")
            session.load_ended.set()
            wait(analysts, options.recovery_timeout_s)
        finally:
            session.load_ended.set()
            session.clients_stopped.set()
    for client in analysts + readers:
        client.result()


def _create_analysts(session: Session, options: RecorderOptions) -> list[Analyst]:
    # Request IDs must differ from those of earlier recordings on the same cluster.
    prefix = uuid.uuid4().hex[:6]
    analysts = []
    for index in range(options.analyst_count):
        seed = options.seed * 1000 + index
        jobs = options.workload.generate_jobs(f"{prefix}-{index}", seed, first_index=index)
        analysts.append(Analyst(session, jobs, index, seed))
    return analysts


def _audit_cluster(session: Session, deadline_s: float) -> None:
    """Reads every run completely, and a run through every live node."""
    cluster = retry_until(
        deadline_s,
        functools.partial(session.http.send_request, "cluster", {}),
        lambda operation: all(
            node["role"] == "storage" or not node["alive"] or not session.store
            for node in operation.response["nodes"]
        ),
    )
    api_urls = [node["api_url"] for node in cluster.response.get("nodes", ()) if node["alive"]]
    if not api_urls or not session.run_ids:
        return
    with ThreadPoolExecutor(_AUDIT_THREAD_COUNT) as executor:
        futures = [
            executor.submit(
                _audit_run,
                session,
                session.run_ids[index % len(session.run_ids)],
                api_urls[index % len(api_urls)],
                deadline_s,
            )
            for index in range(max(len(api_urls), len(session.run_ids)))
        ]
    for future in futures:
        future.result()
    retry_until(deadline_s, functools.partial(session.http.send_request, "list", {}, api_urls[0]))
    for request in session.continuations:
        retry_until(deadline_s, functools.partial(session.command.send_request, "verify", request))


def _audit_run(session: Session, run_id: str, api_url: str, deadline_s: float) -> None:
    run = {"run_id": run_id}
    status = retry_until(
        deadline_s,
        functools.partial(session.http.send_request, "status", run, api_url),
        lambda operation: is_settled(operation.response),
    )
    session.read_store(run)
    if not status.is_ok:
        return
    all_slices = run | {"from_slice": 0, "wait_s": 0}
    retry_until(
        deadline_s, functools.partial(session.http.send_request, "slices", all_slices, api_url)
    )
    if status.response["accepted_count"] > 0:
        fetch = run | {"partial": status.response["state"] != "complete"}
        retry_until(deadline_s, functools.partial(session.command.send_request, "fetch", fetch))


def retry_until(
    deadline_s: float,
    send_request: Callable[[], Operation],
    is_final: Callable[[Operation], bool] = lambda _: True,
) -> Operation:
    while True:
        operation = send_request()
        is_answered = operation.result != Result.INDETERMINATE
        if (is_answered and is_final(operation)) or read_clock() > deadline_s:
            return operation
        time.sleep(_AUDIT_RETRY_INTERVAL_S)
