"""A model with large states, and the memory of the processes that handle them."""

import contextlib
import re
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from support.harness import Cluster
from support.model_builders import compile_library, list_descendant_ids

MIB = 2**20
SAMPLE_PERIOD_S = 0.01


def compile_bulk_model(directory: Path) -> Path:
    """Returns the `model.source` of bulk_model.c."""
    path = directory / "bulk.so"
    compile_library(path, Path(__file__).with_name("bulk_model.c").read_text(), "-O2")
    return path


def read_memory_bytes(pid: int, key: str) -> int:
    """`key` is one of /proc/PID/status, such as VmHWM. Returns 0 for a process that has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if match := re.search(rf"{key}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
            return 1024 * int(match[1])
    return 0


def read_metric(cluster: Cluster, node_index: int, name: str) -> float:
    text = cluster.send_request(node_index, "GET", "/metrics").body.decode()
    return float(re.findall(rf"^parareal_{name}\S* (.*)", text, re.M)[0])


@dataclass
class PeakMemory:
    """Resident memory, with mapped files and shared memory."""

    daemon_bytes: int = 0
    # The largest sum over one worker and its descendants, which include the model's process.
    worker_bytes: int = 0

    def add_sample(self, daemon_id: int) -> None:
        self.daemon_bytes = max(self.daemon_bytes, read_memory_bytes(daemon_id, "VmHWM"))
        worker_ids = list_descendant_ids(daemon_id)
        while worker_ids:
            tree_ids = [worker_ids[0], *list_descendant_ids(worker_ids[0])]
            size_bytes = sum(read_memory_bytes(pid, "VmRSS") for pid in tree_ids)
            peak_bytes = max(read_memory_bytes(pid, "VmHWM") for pid in tree_ids)
            self.worker_bytes = max(self.worker_bytes, size_bytes, peak_bytes)
            worker_ids = [pid for pid in worker_ids if pid not in tree_ids]


@contextlib.contextmanager
def monitor_memory(cluster: Cluster) -> Iterator[PeakMemory]:
    """The result is complete after the block."""
    peak = PeakMemory()
    is_finished = threading.Event()

    def take_samples() -> None:
        while True:
            is_last = is_finished.wait(SAMPLE_PERIOD_S)
            for node in cluster.nodes:
                peak.add_sample(node["pid"])
            if is_last:
                return

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield peak
    finally:
        is_finished.set()
        thread.join()
