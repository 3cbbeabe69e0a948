"""A local cluster, its HTTP API, and its processes."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from night_benchmark.client import Client, Document

NODE_COUNT = 5
REQUEST_TIMEOUT_S = 30
RETRY_TIMEOUT_S = 300


def wait_until(predicate: Callable[[], object], timeout_s: float, period_s: float = 0.25) -> float:
    """Returns the seconds until `predicate` was true, or infinity after `timeout_s`."""
    start_time_s = time.monotonic()
    while not predicate():
        if time.monotonic() - start_time_s > timeout_s:
            return float("inf")
        time.sleep(period_s)
    return time.monotonic() - start_time_s


class Cluster:
    def __init__(self, executable: Path, directory: Path, slots_per_node: int) -> None:
        self.client = Client(executable, directory / "client.toml")
        self.directory = directory
        self.slots_per_node = slots_per_node
        self.nodes: list[Document] = []
        # Requests avoid this node, as a client does after its first failure.
        self.failed_node_index: int | None = None

    def start_nodes(self) -> None:
        """Also restarts those that are down."""
        options: list[object] = ["--directory", self.directory]
        if not self.directory.exists():
            options += ["--nodes", NODE_COUNT, "--solve-slots", self.slots_per_node]
        self.nodes = Client(self.client.executable).call("cluster", "up", *options)[0]["nodes"]

    def stop_nodes(self) -> None:
        Client(self.client.executable).call("cluster", "down", "--directory", self.directory)

    def signal_node(self, node_index: int, signal_number: int) -> None:
        os.kill(self.nodes[node_index]["pid"], signal_number)

    def kill_node(self, node_index: int) -> None:
        self.signal_node(node_index, signal.SIGKILL)
        wait_until(lambda: self.send_request(node_index, "GET", "/v1/health")[0] == 0, 60)

    def erase_disk(self, node_index: int) -> None:
        shutil.rmtree(self.nodes[node_index]["data_directory"])

    def send_request(
        self,
        node_index: int,
        method: str,
        path: str,
        body: Document | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> tuple[int, bytes]:
        """Makes one attempt. The status is 0 after a transport error."""
        address = self.nodes[node_index]["api_url"].removeprefix("http://")
        token = (self.directory / "token").read_text().strip()
        connection = http.client.HTTPConnection(address, timeout=timeout_s)
        try:
            content = json.dumps(body) if body else None
            connection.request(method, path, content, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def call(
        self, node_index: int, method: str, path: str, body: Document | None = None
    ) -> Document:
        """Goes on to the next node after a transport error or a 503."""
        deadline_s = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            node_index %= NODE_COUNT
            if node_index != self.failed_node_index:
                status, content = self.send_request(node_index, method, path, body)
                if status == 200:
                    return dict(json.loads(content))
                if status not in (0, 503) or time.monotonic() > deadline_s:
                    raise RuntimeError(f"{method} {path} gave status={status}: {content!r}")
                time.sleep(0.05)
            node_index += 1

    def count_states(self, query: str = "") -> dict[str, int]:
        return dict(self.call(1, "GET", f"/v1/runs?brief=1&limit=1{query}")["state_counts"])

    def read_metric(self, node_index: int, name: str) -> float | None:
        content = self.send_request(node_index, "GET", "/metrics")[1].decode()
        match = re.search(rf"^parareal_{name} (\S+)$", content, re.MULTILINE)
        return float(match[1]) if match else None

    def read_memory_mib(self, key: str) -> float:
        """The largest `key` of /proc/PID/status among the daemons."""
        texts = [Path(f"/proc/{node['pid']}/status").read_text() for node in self.nodes]
        return max(int(text.partition(f"{key}:")[2].split()[0]) for text in texts) / 1024


@contextlib.contextmanager
def open_cluster(executable: Path, directory: Path, slots_per_node: int) -> Iterator[Cluster]:
    cluster = Cluster(executable, directory, slots_per_node)
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        if (directory / "cluster.json").exists():
            cluster.stop_nodes()
