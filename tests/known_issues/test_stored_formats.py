"""Data that one release stores and another one opens, and metadata without a checksum."""

import contextlib
import json
import re
import signal
import sqlite3
from pathlib import Path

import pytest
from support.harness import parse_node_indexes
from support.scenarios import TINY_JOB, assert_promise, complete_on_node, known_issue
from upgrade.stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster


@known_issue("loss-22")
def test_bit_of_format_1_that_contradicts_no_other_row_changes_no_answer(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "0dc9f34.tar.xz", tmp_path)
    status = json.loads((RELEASE_DIRECTORY / "0dc9f34.json").read_text())["runs"][0]["status"]
    name = status["name"].encode()
    flipped_name = name[:-1] + bytes([name[-1] ^ 1])
    key = ("record/" + status["run_id"]).encode()
    path = tmp_path / "cluster/node-2/data/metadata.sqlite"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        (value,) = database.execute("SELECT value FROM metadata WHERE key = ?", [key]).fetchone()
        assert value.count(name) == 1
        value = value.replace(name, flipped_name)
        database.execute("UPDATE metadata SET value = ? WHERE key = ?", [value, key])
    with start_stored_cluster(tmp_path) as cluster:
        # The first live holder answers, so each node in turn is absent.
        for absent_index in range(3):
            cluster.wait_for_state(status["run_id"], "complete")
            cluster.signal_node(absent_index, signal.SIGSTOP)
            try:
                client = cluster.make_client((absent_index + 1) % 3)
                stored_name = client.read_json("status", status["run_id"])["name"]
            finally:
                cluster.signal_node(absent_index, signal.SIGCONT)
            assert_promise(stored_name == status["name"], f"the run has name={stored_name}")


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
