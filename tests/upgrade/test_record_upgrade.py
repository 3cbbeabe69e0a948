"""The records of each release move to this release's groups of holders."""

import json

import pytest
from stored_cluster import RELEASE_DIRECTORY, attach_models, extract_archive, start_stored_cluster
from support.harness import wait_until


@pytest.mark.parametrize("path", sorted(RELEASE_DIRECTORY.glob("*.json")), ids=lambda p: p.stem)
def test_stored_records_grow_and_outlive_a_majority_of_their_first_holders(path, tmp_path):
    extract_archive(path.with_suffix(".tar.xz"), tmp_path)
    run_ids = {run["status"]["run_id"] for run in json.loads(path.read_text())["runs"]}
    with start_stored_cluster(tmp_path, "--nodes", 8) as cluster:
        attach_models(cluster, path.stem)

        def list_ended_runs(min_holder_count):
            return {
                run["run_id"]: (run["state"], run["accepted_count"], run["error_bound"])
                for run in cluster.read_json("list")["runs"]
                if len(run.get("record_holders", [])) >= min_holder_count
                and run["state"] not in ("queued", "running")
            }

        wait_until(lambda: list_ended_runs(8).keys() == run_ids)
        expected_runs = list_ended_runs(8)
        for index in (0, 1):
            cluster.kill_node(index)
        wait_until(lambda: list_ended_runs(1) == expected_runs)
