"""Compute nodes that join a local cluster, and leave it with or without notice."""

import dataclasses
import itertools
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .http_client import HttpClient
from .local_cluster import LocalCluster
from .operations import HistoryWriter, read_clock
from .recorder import retry_until

_EXIT_TIMEOUT_S = 60
_REQUEST_TIMEOUT_S = 60


@dataclasses.dataclass
class _ComputeNode:
    name: str
    process: subprocess.Popen[bytes]
    api_url: str = ""  # Set once the node has joined.


class ComputeFleet:
    def __init__(
        self,
        cluster: LocalCluster,
        daemon_executable: str,
        history: HistoryWriter,
        node_count: int,
        seed: int,
    ) -> None:
        self._cluster = cluster
        self._history = history
        self._node_count = node_count
        self._generator = random.Random(seed)
        self._http = HttpClient(cluster.config, history, seed)
        self._nodes: list[_ComputeNode] = []
        self._names = (f"compute-{index}" for index in itertools.count())
        self._exit_waiters = ThreadPoolExecutor(64)
        status = retry_until(
            read_clock() + _REQUEST_TIMEOUT_S, lambda: self._http.send_request("cluster", {})
        )
        addresses = ",".join(node["address"] for node in status.response["nodes"])
        self._command = [daemon_executable, "--join", addresses, "--allow-job-code"]
        self._command += ["--credentials", str(cluster.directory), *cluster.list_host_options()]

    def inject_faults(self, duration_s: float) -> None:
        """Injects each fault at least once, and returns with the whole fleet started."""
        faults: list[Callable[[], None]] = [
            self._replace_node,
            self._terminate_node,
            self._pause_node,
            self._kill_third,
            self._restart_node,
            self._terminate_node,
            self.kill_all_nodes,
        ]
        deadline_s = read_clock() + duration_s
        for index, inject_fault in enumerate(itertools.cycle(faults)):
            while len(self._nodes) < self._node_count:
                self._start_node(next(self._names))
            if not self._nodes or (index >= len(faults) and read_clock() > deadline_s):
                return
            self._sleep_intervals(4, 12)
            self._publish_api_urls()
            self._generator.shuffle(self._nodes)
            inject_fault()

    def kill_all_nodes(self) -> None:
        self._kill_nodes("kill_fleet", len(self._nodes))

    def close(self) -> None:
        self.kill_all_nodes()
        self._exit_waiters.shutdown()

    def _start_node(self, name: str) -> None:
        (directory := self._cluster.directory / name).mkdir(exist_ok=True)
        options = [f"--name={name}", f"--failure-domain={name}", f"--data-directory={directory}"]
        options.append(f"--solve-slots={self._generator.choice((1, 2, 4))}")
        with directory.with_suffix(".log").open("a") as log_file:
            process = subprocess.Popen(self._command + options, stdout=log_file, stderr=log_file)
        self._nodes.append(_ComputeNode(name, process))
        self._history.append_note("compute_start", node=name)

    def _publish_api_urls(self) -> None:
        """Has the clients use the compute nodes too."""
        members = self._http.send_request("cluster", {}, timeout_s=1).response.get("nodes", ())
        api_urls = {member["name"]: member["api_url"] for member in members if member["alive"]}
        for node in self._nodes:
            if not node.api_url and node.name in api_urls:
                node.api_url = api_urls[node.name]
                self._cluster.config.api_urls.append(node.api_url)

    def _pop_node(self) -> _ComputeNode:
        node = self._nodes.pop()
        if node.api_url:
            self._cluster.config.api_urls.remove(node.api_url)
        if (exit_code := node.process.poll()) is not None:
            self._history.append_note("compute_exit", node=node.name, exit_code=exit_code)
        return node

    def _kill_nodes(self, action: str, node_count: int) -> None:
        nodes = [self._pop_node() for _ in range(node_count)]
        if nodes:
            self._history.append_note("fault", action=action, nodes=[node.name for node in nodes])
        for node in nodes:
            node.process.kill()
        for node in nodes:
            node.process.wait()
            shutil.rmtree(self._cluster.directory / node.name, ignore_errors=True)

    def _replace_node(self) -> None:
        self._kill_nodes("replace_compute_node", 1)

    def _kill_third(self) -> None:
        self._kill_nodes("kill_third_of_fleet", (len(self._nodes) + 2) // 3)

    def _restart_node(self) -> None:
        name = self._nodes[-1].name
        self._kill_nodes("restart_compute_node", 1)
        self._start_node(name)

    def _pause_node(self) -> None:
        node = self._nodes[-1]
        self._history.append_note("fault", action="pause_compute_node", nodes=[node.name])
        node.process.send_signal(signal.SIGSTOP)
        self._sleep_intervals(0, 12)
        node.process.send_signal(signal.SIGCONT)

    def _terminate_node(self) -> None:
        node = self._pop_node()
        self._history.append_note("fault", action="terminate_compute_node", nodes=[node.name])
        node.process.terminate()
        self._exit_waiters.submit(self._record_exit, node, read_clock())

    def _record_exit(self, node: _ComputeNode, notice_s: float) -> None:
        try:
            node.process.wait(_EXIT_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            node.process.kill()
        self._history.append_note(
            "compute_exit", node=node.name, exit_code=node.process.wait(), notice_s=notice_s
        )

    def _sleep_intervals(self, min_count: int, max_count: int) -> None:
        interval_count = self._generator.uniform(min_count, max_count)
        time.sleep(interval_count * self._cluster.heartbeat_interval_s)
