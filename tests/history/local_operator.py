"""An operator's procedures on a local cluster, each under a fault that could make it unsafe."""

import contextlib
import functools
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from .clients import Session
from .compute_fleet import ComputeFleet
from .corruption import corrupt_blobs
from .inventory import scan_disk
from .local_cluster import LocalCluster, LocalNode
from .local_faults import FaultInjector
from .operations import HistoryWriter, JsonObject, Operation, Result, read_clock
from .recorder import RecorderOptions, retry_until
from .small_disk import limit_free_space
from .timeline import is_successful
from .workload import SECONDS_PER_DAY

_DELAYED_REQUEST_TIMEOUT_S = 120
_MAX_STORE_PHASE_S = 10
_QUEUEING_DURATION_S = 0.2
_CLOCK_STEP_S = 30 * SECONDS_PER_DAY
_CLOCK_STEP_INTERVAL_S = 1.0
_MAX_FULL_DISK_PHASE_S = 6
# None; less than a node keeps for its metadata; enough for small states only.
_FREE_SPACES_BYTES = (0, 0, 20 << 20, 70 << 20)
# For the survivors to store the last messages of a lost majority.
_DELIVERY_DURATION_S = 1.0


class Operator:
    def __init__(
        self,
        cluster: LocalCluster,
        session: Session,
        history: HistoryWriter,
        options: RecorderOptions,
        fleet: ComputeFleet,
    ) -> None:
        self._fleet = fleet
        self._cluster = cluster
        self._session = session
        self._history = history
        self._options = options
        self._generator = random.Random(options.seed)
        # It grows, so that a clock that is ahead exceeds every earlier time stamp.
        self._clock_offset_s = 0

    def create_fault_injector(self) -> FaultInjector:
        """Returns an injector for the present nodes."""
        return FaultInjector(
            self._cluster.nodes,
            self._history,
            self._options.seed,
            self._cluster.heartbeat_interval_s,
        )

    def inject_night_faults(self, duration_s: float) -> None:
        """Storage nodes, compute nodes and the store fail concurrently."""
        with ThreadPoolExecutor(2) as executor:
            futures = [
                executor.submit(self._fleet.inject_faults, duration_s),
                executor.submit(self._inject_store_outages, read_clock() + duration_s),
            ]
            self.create_fault_injector().inject_faults(duration_s, cuts_networks=True)
        for future in futures:
            future.result()

    def _inject_store_outages(self, deadline_s: float) -> None:
        while (remaining_s := deadline_s - read_clock()) > 0:
            self._history.append_note("fault", action="store_outage")
            with self._cluster.store.interrupt_access():
                time.sleep(min(remaining_s, self._generator.uniform(1, _MAX_STORE_PHASE_S)))
            remaining_s = max(0, deadline_s - read_clock())
            time.sleep(min(remaining_s, self._generator.uniform(1, _MAX_STORE_PHASE_S)))

    def inject_clock_steps(self, duration_s: float) -> None:
        deadline_s = read_clock() + duration_s
        while read_clock() < deadline_s:
            self._step_clocks()

    def inject_full_disks(self, duration_s: float) -> None:
        """Fills one or two disks at a time, of the nodes whose disks have no other faults."""
        deadline_s = read_clock() + duration_s
        nodes = self.create_fault_injector().list_intact_nodes()
        while read_clock() < deadline_s:
            time.sleep(self._generator.uniform(0, _MAX_FULL_DISK_PHASE_S))
            with contextlib.ExitStack() as stack:
                for node in self._generator.sample(nodes, self._generator.choice((1, 2))):
                    free_bytes = self._generator.choice(_FREE_SPACES_BYTES)
                    self._history.append_note(
                        "fault", action="fill_disk", node=node.name, free_bytes=free_bytes
                    )
                    stack.enter_context(limit_free_space(node.data_directory.parent, free_bytes))
                time.sleep(self._generator.uniform(0, _MAX_FULL_DISK_PHASE_S))

    def run_procedures(self, duration_s: float, survivor_count: int) -> None:
        """Repeats the reversible procedures for duration_s, removes a node, and recovers."""
        deadline_s = read_clock() + duration_s
        # Only one disk is damaged, so every blob keeps an intact copy.
        damaged_node, removed_node, *_ = nodes = self._sample_nodes(len(self._cluster.nodes))
        while True:
            self._step_clocks()
            self._delay_mode_change()
            drained_node = self._generator.choice(nodes[1:])
            self._evacuate_node("drain", drained_node, damaged_node)
            self._change_mode("resume", drained_node)
            if read_clock() > deadline_s:
                break
        if is_successful(self._evacuate_node("remove", removed_node, damaged_node)):
            self._cluster.discard_node(removed_node)
        self._step_clocks()
        self._recover_lost_majority(survivor_count)

    def _sample_nodes(self, node_count: int) -> list[LocalNode]:
        return self._generator.sample(self._cluster.nodes, node_count)

    def _step_clocks(self) -> None:
        """Steps all wall clocks back, then each in a random direction, and leaves all ahead."""
        for signs in ([-1], [-1, 0, 1], [1]):
            self._history.append_note("fault", action="step_clocks")
            self._clock_offset_s += _CLOCK_STEP_S
            for node in self._cluster.nodes:
                node.clock.set_offset(self._generator.choice(signs) * self._clock_offset_s)
            time.sleep(_CLOCK_STEP_INTERVAL_S)

    def _send_until_answered(self, kind: str, request: JsonObject, api_url: str = "") -> Operation:
        """Sends an HTTP request to api_url, or without one runs the command."""
        return retry_until(
            read_clock() + self._options.recovery_timeout_s,
            lambda: (
                self._session.http.send_request(kind, request, api_url)
                if api_url
                else self._session.command.send_request(kind, request)
            ),
        )

    def _change_mode(self, kind: str, node: LocalNode, **fields: object) -> Operation:
        return self._send_until_answered(kind, {"node": node.name, **fields})

    def _delay_mode_change(self) -> None:
        """A paused node receives a drain or resume, and reads it after the opposite command."""
        paused_node, target = self._sample_nodes(2)
        earlier_kind, later_kind = self._generator.sample(["drain", "resume"], 2)
        self._change_mode(self._generator.choice(["drain", "resume"]), target, no_wait=True)
        members = self._send_until_answered("cluster", {}, target.api_url).response["nodes"]
        versions = {member["name"]: member["mode_version"] for member in members}
        request = {
            "node": target.name,
            "expected_mode_versions": {target.name: versions[target.name]},
        }
        self._history.append_note("fault", action="delay_request", node=paused_node.name)
        with ThreadPoolExecutor(1) as executor, paused_node.pause_process():
            send_request = self._session.http.send_request
            delayed = executor.submit(
                send_request, earlier_kind, request, paused_node.api_url, _DELAYED_REQUEST_TIMEOUT_S
            )
            time.sleep(_QUEUEING_DURATION_S)
            self._change_mode(later_kind, target, no_wait=True)
        delayed.result()
        for node in self._cluster.nodes:
            self._send_until_answered("cluster", {}, node.api_url)
        self._change_mode("resume", target)

    def _evacuate_node(self, kind: str, node: LocalNode, damaged_node: LocalNode) -> Operation:
        """Drains or removes `node` while `damaged_node` has undetected corrupt copies."""
        self._history.append_note("fault", action="corrupt_blobs", node=damaged_node.name)
        corrupt_blobs(damaged_node.data_directory, self._generator)
        own_scan = scan_disk(node.data_directory)
        operation = self._change_mode(kind, node)
        others = [other for other in self._cluster.nodes if other is not node]
        self._history.append_note(
            "departure",
            node=node.name,
            own_scan=own_scan,
            response=operation.response,
            digests_by_disk=_list_digests(others),
        )
        return operation

    def _recover_lost_majority(self, survivor_count: int) -> None:
        lost_nodes = self._sample_nodes(len(self._cluster.nodes) - survivor_count)
        for node in lost_nodes:
            self._history.append_note("fault", action="wipe_disk", node=node.name)
            node.kill_process()
        for node in lost_nodes:
            self._cluster.discard_node(node)
        self._history.append_note("fault", action="lose_majority")
        first_name, *other_names = [node.name for node in lost_nodes]
        time.sleep(_DELIVERY_DURATION_S)
        self._session.http.send_request(
            "remove", {"node": first_name, "additional_node_names": other_names}
        )
        with contextlib.ExitStack() as stack:
            for node in self._cluster.nodes:
                stack.enter_context(node.stop_process())
            self._run_recovery_command()
        with ThreadPoolExecutor(self._options.analyst_count) as executor:
            submit = functools.partial(self._send_until_answered, "submit")
            list(executor.map(submit, list(self._session.submissions)))

    def _run_recovery_command(self) -> None:
        request = {"digests_by_disk": _list_digests(self._cluster.nodes)}
        command = [str(self._options.executable), "cluster", "recover", "--json"]
        command += ["--directory", str(self._cluster.directory)]
        command += ["--without", ",".join(self._cluster.discarded_names)]
        start_s = read_clock()
        report = json.loads(subprocess.check_output(command))
        report["digests_by_disk"] = _list_digests(self._cluster.nodes)
        self._history.append(
            Operation("recover", "cli", request, start_s, read_clock(), Result.OK, report)
        )


def _list_digests(nodes: list[LocalNode]) -> list[list[str]]:
    return [scan_disk(node.data_directory)["digests"] for node in nodes]
