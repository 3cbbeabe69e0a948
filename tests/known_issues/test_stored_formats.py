"""Data that one release stores and another one opens."""

import json

from upgrade.stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster

from .support import FINAL_STATES, assert_promise, known_issue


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
