"""A cluster on this host whose nodes are child processes."""

import contextlib
import dataclasses
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from .client_config import ClientConfig, read_client_config

_JOIN_TIMEOUT_S = 120


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    node_count: int
    solve_slot_count: int
    heartbeat_interval_ms: int


class LocalNode:
    def __init__(self, daemon_executable: Path, name: str, data_directory: Path) -> None:
        self.name = name
        self.data_directory = data_directory
        self._daemon_executable = daemon_executable
        self._log_path = data_directory.with_name("node.log")
        self.start_process()

    def start_process(self) -> None:
        directory = self.data_directory.parent
        with self._log_path.open("a") as log_file:
            self._log_offset = log_file.tell()
            self.process = subprocess.Popen(
                [self._daemon_executable, "--config", directory / "node.toml"],
                stdout=log_file,
                stderr=log_file,
            )

    def wait_until_joined(self) -> None:
        deadline_s = time.monotonic() + _JOIN_TIMEOUT_S
        while b"joined the cluster" not in self._log_path.read_bytes()[self._log_offset :]:
            if time.monotonic() > deadline_s:
                raise RuntimeError(f"node {self.name} has not joined after {_JOIN_TIMEOUT_S} s")
            time.sleep(0.05)

    def kill_process(self) -> None:
        """Raises if the node has exited by itself, which no injected fault justifies."""
        if (exit_code := self.process.poll()) is not None:
            raise RuntimeError(f"node {self.name} exited unexpectedly with exit_code={exit_code}")
        self.process.kill()
        self.process.wait()


@contextlib.contextmanager
def open_local_cluster(
    executable: Path, directory: Path, options: ClusterOptions
) -> Iterator[tuple[ClientConfig, list[LocalNode]]]:
    """Creates a cluster with `cluster up`, and restarts its nodes as children of this process."""
    location = ["--directory", str(directory)]
    arguments = [
        f"--nodes={options.node_count}",
        f"--solve-slots={options.solve_slot_count}",
        f"--heartbeat-interval-ms={options.heartbeat_interval_ms}",
    ]
    try:
        command = [str(executable), "cluster", "up", "--json", "--cost-scale", "1,1,2"]
        cluster = json.loads(subprocess.check_output(command + location + arguments))
    finally:
        subprocess.check_output([str(executable), "cluster", "down", *location])
    with contextlib.ExitStack() as stack:
        nodes = []
        for fields in cluster["nodes"]:
            node = LocalNode(
                executable.with_name("parareald"), fields["name"], Path(fields["data_directory"])
            )
            stack.callback(node.kill_process)
            nodes.append(node)
        yield read_client_config(Path(cluster["client_config"])), nodes
