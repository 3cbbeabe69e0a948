"""Data that one release stores and another one opens, and metadata without a checksum."""

import contextlib
import json
import signal
import sqlite3

from support.scenarios import assert_promise, known_issue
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
