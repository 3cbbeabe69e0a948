"""Seeded faults on a local cluster: kills, pauses, and wiped, rolled-back and corrupt disks."""

import contextlib
import itertools
import random
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from .corruption import corrupt_blobs, corrupt_data_directory
from .local_cluster import LocalNode
from .operations import HistoryWriter, read_clock

# The guarantees assume that a majority of each run's record holders keeps its disk.
_DISK_FAULT_NODE_COUNT = 2
# In heartbeat intervals. The range includes outages on both sides of the takeover timeout of 6.
_MAX_OUTAGE = 12
_MAX_GAP = 4


class FaultInjector:
    """Injects faults in two concurrent sequences, so that at most two nodes are down at once."""

    def __init__(
        self, nodes: list[LocalNode], history: HistoryWriter, seed: int, heartbeat_interval_s: float
    ) -> None:
        self._generator = random.Random(seed)
        self._nodes = self._generator.sample(nodes, len(nodes))
        self._history = history
        self._heartbeat_interval_s = heartbeat_interval_s

    def list_intact_nodes(self) -> list[LocalNode]:
        """Returns the nodes whose data no fault damages."""
        return self._nodes[_DISK_FAULT_NODE_COUNT:]

    def inject_faults(self, duration_s: float, cuts_networks: bool = False) -> None:
        """Returns with all nodes running. Halfway through, it kills all of them at once."""
        disk_faults = [
            self._corrupt_disk,
            self._roll_back_disk,
            self._corrupt_disk,
            self._corrupt_blobs,
            self._corrupt_disk,
            self._wipe_disk,
        ]
        outages = [self._kill_node, self._pause_node] + [self._cut_network] * cuts_networks
        sequences = [
            self._draw_faults(disk_faults, self._nodes[:_DISK_FAULT_NODE_COUNT]),
            self._draw_faults(outages, self.list_intact_nodes()),
        ]
        self._run_sequences(sequences, duration_s / 2)
        self._history.append_note("fault", action="kill_cluster")
        with contextlib.ExitStack() as stack:
            for node in self._nodes:
                stack.enter_context(node.stop_process())
        self._run_sequences(sequences, duration_s / 2)
        # A restart has the copies verified at once; the scrub would take another minute.
        for node in self._nodes[:_DISK_FAULT_NODE_COUNT]:
            self._kill_node(node, outage_s=0)

    def inject_corruptions(self, corruption_count: int) -> None:
        """Corrupts one data directory after another, and injects no other fault."""
        for _ in range(corruption_count):
            time.sleep(self._generator.uniform(0, _MAX_GAP) * self._heartbeat_interval_s)
            node = self._generator.choice(self._nodes[:_DISK_FAULT_NODE_COUNT])
            self._history.append_note("fault", action="corrupt_disk", node=node.name)
            self._corrupt_disk(node, 0)

    def _draw_faults(
        self, faults: Sequence[Callable[[LocalNode, float], None]], nodes: list[LocalNode]
    ) -> Iterator[None]:
        """Injects and ends one fault per iteration."""
        generator = random.Random(self._generator.random())
        for inject_fault in itertools.cycle(faults):
            time.sleep(generator.uniform(1, _MAX_GAP) * self._heartbeat_interval_s)
            node = generator.choice(nodes)
            outage_s = generator.uniform(0, _MAX_OUTAGE) * self._heartbeat_interval_s
            action = inject_fault.__name__.lstrip("_")
            self._history.append_note("fault", action=action, node=node.name, outage_s=outage_s)
            inject_fault(node, outage_s)
            yield

    @staticmethod
    def _run_sequences(sequences: list[Iterator[None]], duration_s: float) -> None:
        deadline_s = read_clock() + duration_s

        def run_sequence(sequence: Iterator[None]) -> None:
            while read_clock() < deadline_s:
                next(sequence)

        with ThreadPoolExecutor(len(sequences)) as executor:
            list(executor.map(run_sequence, sequences))

    @staticmethod
    def _kill_node(node: LocalNode, outage_s: float) -> None:
        with node.stop_process():
            time.sleep(outage_s)

    @staticmethod
    def _pause_node(node: LocalNode, outage_s: float) -> None:
        with node.pause_process():
            time.sleep(outage_s)

    @staticmethod
    def _cut_network(node: LocalNode, outage_s: float) -> None:
        with node.cut_network():
            time.sleep(2 * outage_s)

    @staticmethod
    def _wipe_disk(node: LocalNode, outage_s: float) -> None:
        with node.stop_process():
            shutil.rmtree(node.data_directory, ignore_errors=True)
            time.sleep(outage_s)

    @staticmethod
    def _roll_back_disk(node: LocalNode, snapshot_age_s: float) -> None:
        snapshot_directory = node.data_directory.with_name("snapshot")
        with node.stop_process():
            shutil.copytree(node.data_directory, snapshot_directory)
        time.sleep(snapshot_age_s)
        with node.stop_process():
            shutil.rmtree(node.data_directory)
            snapshot_directory.rename(node.data_directory)

    def _corrupt_disk(self, node: LocalNode, _outage_s: float) -> None:
        node.wait_until_joined()
        with node.stop_process():
            kind = corrupt_data_directory(node.data_directory, self._generator)
        self._history.append_note("fault", action=f"corrupt_disk/{kind}", node=node.name)
        node.wait_until_joined()

    def _corrupt_blobs(self, node: LocalNode, _outage_s: float) -> None:
        corrupt_blobs(node.data_directory, self._generator)
