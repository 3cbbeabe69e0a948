"""A cluster on this host whose nodes are child processes."""

import contextlib
import dataclasses
import json
import re
import shutil
import signal
import struct
import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from .client_config import ClientConfig, read_client_config
from .operations import JsonObject
from .small_disk import mount_disk
from .store import Store, format_store_table
from .wall_clock import WallClock, build_clock_library

_JOIN_TIMEOUT_S = 120


@dataclasses.dataclass(frozen=True)
class ClusterOptions:
    node_count: int
    solve_slot_count: int
    heartbeat_interval_ms: int
    compute_node_count: int = 0
    max_started_run_count: int | None = None
    has_bucket: bool = False
    has_small_disks: bool = False  # Requires small_disk.enter_mount_namespace.


class LocalNode:
    def __init__(
        self, daemon_executable: Path, fields: JsonObject, clock_library: Path, has_small_disk: bool
    ) -> None:
        """`fields` is the node's entry in the output of `cluster up`."""
        self.name: str = fields["name"]
        self.api_url: str = fields["api_url"]
        self.data_directory = Path(fields["data_directory"])
        self.directory = self.data_directory.parent
        self.clock = WallClock(clock_library, self.directory / "clock_offset")
        self._daemon_executable = daemon_executable
        self._log_path = self.directory / "node.log"
        if has_small_disk:
            self._move_to_small_disk()
        self.start_process()

    def _move_to_small_disk(self) -> None:
        mount_disk(self.directory / "disk")
        self.data_directory = shutil.move(self.data_directory, self.directory / "disk/data")
        config_path = self.directory / "node.toml"
        config = config_path.read_text().replace('= "data"', '= "disk/data"')
        config_path.write_text(re.sub(r"disk_share = .*", "disk_share = 1", config))

    def start_process(self) -> None:
        with self._log_path.open("a") as log_file:
            self._log_offset = log_file.tell()
            self.process = subprocess.Popen(
                [self._daemon_executable, "--config", self.directory / "node.toml"],
                stdout=log_file,
                stderr=log_file,
                env=self.clock.environment,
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
    def stop_process(self) -> Iterator[None]:
        self.kill_process()
        try:
            yield
        finally:
            self.start_process()

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def cut_network(self) -> Iterator[None]:
        self._write_cut_port(int(self.api_url.rsplit(":", 1)[1]))
        try:
            yield
        finally:
            self._write_cut_port(0)

    def _write_cut_port(self, port: int) -> None:
        with (self.directory / "clock_offset").open("r+b") as mapped_file:
            mapped_file.seek(struct.calcsize("q"))
            mapped_file.write(struct.pack("q", port))


@dataclasses.dataclass
class LocalCluster:
    directory: Path
    config: ClientConfig
    heartbeat_interval_s: float
    store: Store
    nodes: list[LocalNode] = dataclasses.field(default_factory=list)
    discarded_names: list[str] = dataclasses.field(default_factory=list)

    def list_host_options(self) -> list[str]:
        """Returns what `cluster up` has chosen for this host, as options of `parareald --join`."""
        keys = tomllib.loads((self.nodes[0].directory / "node.toml").read_text())
        names = keys.keys() & {"isolation", "bundle_cache_directory"}
        return [f"--{name.replace('_', '-')}={keys[name]}" for name in names]

    def discard_node(self, node: LocalNode) -> None:
        """Ends the node's process if it still runs, erases its disk, and tells the clients."""
        node.process.kill()
        node.process.wait()
        shutil.rmtree(node.data_directory, ignore_errors=True)
        self.nodes.remove(node)
        self.config.api_urls.remove(node.api_url)
        self.discarded_names.append(node.name)

    def close(self) -> None:
        with contextlib.ExitStack() as stack:
            for node in self.nodes:
                stack.callback(node.kill_process)


@contextlib.contextmanager
def open_local_cluster(
    executable: Path, directory: Path, options: ClusterOptions, store: Store
) -> Iterator[LocalCluster]:
    """Creates a cluster with `cluster up`, and restarts its nodes as children of this process."""
    location = ["--directory", str(directory)]
    arguments = [
        f"--nodes={options.node_count}",
        f"--solve-slots={options.solve_slot_count}",
        f"--heartbeat-interval-ms={options.heartbeat_interval_ms}",
    ]
    try:
        command = [str(executable), "cluster", "up", "--json", "--cost-scale", "1,1,2"]
        output = json.loads(subprocess.check_output(command + location + arguments))
    finally:
        subprocess.check_output([str(executable), "cluster", "down", *location])
    config = read_client_config(Path(output["client_config"]))
    clock_library = build_clock_library(directory)
    cluster = LocalCluster(directory, config, options.heartbeat_interval_ms / 1000, store)
    with contextlib.closing(cluster):
        for fields in output["nodes"]:
            with Path(fields["data_directory"]).with_name("node.toml").open("a") as config_file:
                if options.max_started_run_count:
                    config_file.write(f"max_started_runs = {options.max_started_run_count}\n")
                config_file.write(format_store_table(store))
            cluster.nodes.append(
                LocalNode(
                    executable.with_name("parareald"),
                    fields,
                    clock_library,
                    options.has_small_disks,
                )
            )
        yield cluster
