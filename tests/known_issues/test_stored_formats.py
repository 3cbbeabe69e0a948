"""Data that one release stores and another one opens, and metadata without a checksum."""

import json
import re
import signal
from pathlib import Path

import pytest
from harness import parse_node_indexes
from upgrade.stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster

from .support import FINAL_STATES, TINY_JOB, assert_promise, complete_on_node, known_issue


@known_issue("loss-22")
def test_unfinished_runs_of_earlier_scheme_survive_upgrade(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "156272f.tar.xz", tmp_path)
    runs = json.loads((RELEASE_DIRECTORY / "156272f.json").read_text())["runs"]
    run_ids = [
        run["status"]["run_id"] for run in runs if run["status"]["name"].endswith("-unfinished")
    ]
    assert run_ids
    with start_stored_cluster(tmp_path) as cluster:
        for run_id in run_ids:
            status = cluster.wait_for_state(run_id, *FINAL_STATES)
            assert_promise(status["state"] == "complete", status.get("error"))


def replace_in_heap(pid, old_bytes, new_bytes):
    """Skips the test if this user may not write to the memory of the process."""
    ranges = re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]", Path(f"/proc/{pid}/maps").read_text())
    try:
        with Path(f"/proc/{pid}/mem").open("r+b", buffering=0) as memory:
            for start, end in ((int(start, 16), int(end, 16)) for start, end in ranges):
                memory.seek(start)
                for match in re.finditer(old_bytes, memory.read(end - start)):
                    memory.seek(start + match.start())
                    memory.write(new_bytes)
    except PermissionError:
        pytest.skip("writing to a node's memory requires CAP_SYS_PTRACE")


@known_issue("loss-22")
def test_bit_that_flips_in_memory_changes_no_answer(start_cluster):
    cluster = start_cluster(3)
    run_id = complete_on_node(cluster, 0, TINY_JOB | {"name": "memory-fault-0"})
    index = parse_node_indexes(cluster.wait_for_state(run_id, "complete")["record_holders"])[0]
    cluster.signal_node(index, signal.SIGSTOP)
    try:
        replace_in_heap(cluster.nodes[index]["pid"], b"memory-fault-0", b"memory-fault-1")
    finally:
        cluster.signal_node(index, signal.SIGCONT)
    name = cluster.wait_for_state(run_id, "complete")["name"]
    assert_promise(name == "memory-fault-0", f"the run has name={name}")
