"""The data sets, tokens, deliveries and controlled runs that 0.5.0 stored."""

import json
from pathlib import Path

import pytest
from stored_cluster import extract_archive, start_stored_cluster
from support.data_sets import list_data_sets
from support.harness import Client, format_toml
from support.stores import assert_equal_to_fetch, wait_for_delivery

# The archive lacks the packs of their bundles.
BUNDLED_RUN_NAMES = ("plugin", "command")


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    directory = tmp_path_factory.mktemp("upgrade")
    extract_archive(Path(__file__).with_name("stored_features.tar.xz"), directory)
    with start_stored_cluster(directory) as cluster:
        yield cluster, json.loads((directory / "expected.json").read_text())


def test_runs_keep_their_outcomes_and_slices(stored):
    cluster, expected = stored
    for run in expected["runs"]:
        status = cluster.read_json("status", run["status"]["run_id"])
        assert {key: status[key] for key in run["status"]} == run["status"]
        digests = [entry["sha256"] for entry in cluster.list_slices(status["run_id"])]
        assert digests[: len(run["slice_sha256s"])] == run["slice_sha256s"]
        assert status["name"] == "held" or status["state"] == run["state"]


def test_runs_verify_against_the_serial_solve(stored):
    cluster, expected = stored
    for status in (run["status"] for run in expected["runs"]):
        if status["name"] not in (*BUNDLED_RUN_NAMES, "memory"):
            assert cluster.read_json("verify", status["run_id"], "--partial", "--serial")[
                "verified"
            ]


@pytest.mark.parametrize("name", ["data-set", "delivered", "thinned", "memory"])
def test_repeated_submission_returns_the_stored_run(stored, name):
    cluster, expected = stored
    job_path = cluster.directory.parent / f"jobs/{name}.toml"
    run_id = cluster.read_json("submit", job_path, "--request-id", name)["run_id"]
    assert run_id in [run["status"]["run_id"] for run in expected["runs"]]


def test_repeated_import_finds_the_stored_data_set(stored):
    cluster, _ = stored
    job_path = cluster.directory.parent / "jobs/import.toml"
    cluster.run("input", "import", job_path, "--name", "forcing")
    assert list_data_sets(cluster)["forcing"]["state"] == "complete"


@pytest.mark.parametrize(("name", "exit_code"), [("valid", 0), ("revoked", 2)])
def test_tokens_keep_their_validity(stored, tmp_path, name, exit_code):
    cluster, expected = stored
    (tmp_path / "token").write_text(expected["secrets"][name])
    config = {"api_urls": [node["api_url"] for node in cluster.nodes], "token_file": "token"}
    (tmp_path / "client.toml").write_text(format_toml(config))
    Client(tmp_path / "client.toml").run("token", "show", exit_code=exit_code)


def test_partial_delivery_is_completed(stored):
    cluster, expected = stored
    (run_id,) = (r["status"]["run_id"] for r in expected["runs"] if r["status"]["name"] == "held")
    cluster.run("release", run_id)
    delivery = wait_for_delivery(cluster, run_id, "delivered", 8)
    assert_equal_to_fetch(cluster, run_id, delivery["url"])
