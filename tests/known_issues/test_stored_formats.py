"""Data that one release stores and another one opens."""

import contextlib
import json
import sqlite3

from upgrade.stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster

from .support import FINAL_STATES, assert_promise, complete_on_node, known_issue


def read_format_version(data_directory):
    with contextlib.closing(sqlite3.connect(data_directory / "metadata.sqlite")) as database:
        return database.execute("PRAGMA user_version").fetchone()[0]


@known_issue("loss-21")
def test_format_version_exceeds_that_of_release_156272f(start_cluster, tmp_path):
    """That release misreads today's runs, and refuses only a higher format version."""
    extract_archive(RELEASE_DIRECTORY / "156272f.tar.xz", tmp_path)
    cluster = start_cluster(2)
    complete_on_node(cluster, 0)
    cluster.stop_nodes()
    version = read_format_version(cluster.get_data_directory(0))
    assert_promise(
        version > read_format_version(tmp_path / "cluster/node-0/data"),
        f"both have format_version={version}",
    )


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
