"""A local cluster that runs the test model `uneven`, and records every alarm."""

import contextlib
import itertools
import os
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from night_benchmark.client import Client, Document
from night_benchmark.jobs import format_table

from execution_benchmark.link_proxies import list_child_pids

TIMEOUT_S = 900
POLL_INTERVAL_S = 0.25
# Relative to the daemon's. They tell a node's workers apart.
MEMBER_NICE_LEVEL = 0
DRIVER_NICE_LEVEL = 7


@dataclass
class Testbed:
    client: Client
    directory: Path
    node_pids: list[int]
    blamed_names: set[str] = field(default_factory=set)
    stall_causes: set[str] = field(default_factory=set)
    shapes: dict[str, tuple[int, int]] = field(default_factory=dict)  # Steps and slices, by run ID.
    job_indexes: Iterator[int] = field(default_factory=itertools.count)

    def write_job(self, steps: int, slices: int, model: Document, **keys: object) -> Path:
        path = self.directory / f"job-{next(self.job_indexes)}.toml"
        table = {"steps": steps, "slices": slices, "tolerance": 0} | keys
        path.write_text(format_table(table | {"model": {"name": "uneven"} | model}, []))
        return path

    def submit_job(self, steps: int, slices: int, model: Document, **keys: object) -> str:
        (submitted,) = self.client.call("submit", self.write_job(steps, slices, model, **keys))
        self.shapes[submitted["run_id"]] = (steps, slices)
        return str(submitted["run_id"])

    def wait_until(self, run_id: str, predicate: Callable[[Document], object]) -> Document:
        deadline_s = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline_s:
            runs = {run["run_id"]: run for run in self.client.list_runs()}
            self.stall_causes |= {
                run["stall_cause"] for run in runs.values() if "stall_cause" in run
            }
            self.blamed_names |= {
                node["name"]
                for node in self.client.list_nodes()
                if node.get("model_faults") or node.get("relayed_peers") or node["bad_links"]
            }
            if run_id in runs and "state" in runs[run_id] and predicate(runs[run_id]):
                return runs[run_id]
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"run_id={run_id} did not reach its expected state in {TIMEOUT_S} s")

    def wait_for_slices(self, run_id: str, slice_count: int) -> None:
        self.wait_until(run_id, lambda run: run["accepted_count"] >= slice_count)

    def measure_duration_s(self, run_id: str) -> float:
        """Waits for the run, and compares its last state with that of a serial solve."""
        run = self.wait_until(run_id, lambda run: run["state"] != "running")
        steps, slices = self.shapes[run_id]
        actual, expected = self.directory / run_id, self.directory / f"{run_id}-serial"
        self.client.call("fetch", run_id, "--raw", actual)
        Client(self.client.executable).call(
            "serial", self.write_job(steps, slices, {}), "--raw", expected
        )
        name = f"slice_{slices - 1:05}.f64"
        if (actual / name).read_bytes() != (expected / name).read_bytes():
            raise ValueError(f"{name} of run_id={run_id} differs from the serial solve's")
        return float(run["finished_at_ms"] - run["submitted_at_ms"]) / 1000

    def stop_nodes(self) -> None:
        Client(self.client.executable).call("cluster", "down", "--directory", self.directory)

    def restart_stopped_nodes(self) -> None:
        launcher = Client(self.client.executable)
        (started,) = launcher.call("cluster", "up", "--directory", self.directory)
        self.node_pids = [node["pid"] for node in started["nodes"]]

    def list_workers(self, node_pid: int, nice_level: int) -> list[int]:
        expected_level = os.getpriority(os.PRIO_PROCESS, node_pid) + nice_level
        pids = list_child_pids(node_pid)
        return [pid for pid in pids if os.getpriority(os.PRIO_PROCESS, pid) == expected_level]

    def is_leader(self, node_pid: int) -> bool:
        return bool(self.list_workers(node_pid, DRIVER_NICE_LEVEL))


@contextlib.contextmanager
def open_testbed(
    executable: Path, directory: Path, node_count: int, slot_count: int
) -> Iterator[Testbed]:
    (started,) = Client(executable).call(
        *("cluster", "up", "--directory", directory),
        *("--nodes", node_count, "--solve-slots", slot_count),
    )
    pids = [node["pid"] for node in started["nodes"]]
    testbed = Testbed(Client(executable, Path(started["client_config"])), directory, pids)
    try:
        yield testbed
    finally:
        for pid in testbed.node_pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        testbed.stop_nodes()
