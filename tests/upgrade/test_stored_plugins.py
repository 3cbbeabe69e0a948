"""Runs of plug-ins that 8fb0f03 stored, without a fingerprint or a description of their state."""

import json

import pytest
from harness import compute_digests
from stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster

RUN_IDS = {
    run["status"]["name"]: run["status"]["run_id"]
    for run in json.loads((RELEASE_DIRECTORY / "8fb0f03.json").read_text())["runs"]
}
CONTINUATION = {"steps": 576, "slices": 4, "tolerance": 0, "model": {}}


@pytest.fixture
def stored_cluster(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "8fb0f03.tar.xz", tmp_path)
    with start_stored_cluster(tmp_path) as cluster:
        yield cluster


def install_rounding_module(cluster, directory, condition="True"):
    """Restarts the nodes with a Python module that changes the bits of every step."""
    cluster.stop_nodes()
    directory.mkdir()
    # 0x400 is FE_DOWNWARD on x86-64.
    (directory / "sitecustomize.py").write_text(
        f'import ctypes, os\nif {condition}: ctypes.CDLL("libm.so.6").fesetround(0x400)'
    )
    cluster.environment["PYTHONPATH"] = directory
    cluster.start_nodes()


def test_continuation_detects_changed_library(stored_cluster, make_job, tmp_path):
    cost = {"mode": "sleep", "step_cost_us": 1e6}
    run_id = stored_cluster.submit(
        make_job(**CONTINUATION, continue_from=RUN_IDS["python-means-complete"], cost=cost)
    )
    install_rounding_module(stored_cluster, tmp_path / "site-packages")
    assert "other bits" in str(stored_cluster.wait_for_state(run_id, "failed"))


def test_chain_inherits_thread_variables(stored_cluster, make_job, tmp_path):
    run_id = RUN_IDS["python-means-complete"]
    job_path = make_job(**CONTINUATION | {"steps": 2 * 576}, continue_from=run_id)
    stored_cluster.run("serial", job_path, "--raw", tmp_path / "raw")
    stored_cluster.environment["OMP_NUM_THREADS"] = 3
    condition = 'os.environ["OMP_NUM_THREADS"] != "3"'
    install_rounding_module(stored_cluster, tmp_path / "site-packages", condition)
    for _ in range(2):
        run_id = stored_cluster.submit(make_job(**CONTINUATION, continue_from=run_id))
    digest = stored_cluster.get_accepted_events(run_id)[-1]["sha256"]
    assert digest == compute_digests(tmp_path / "raw")[-1]
    stored_cluster.run("verify", run_id, "--serial")
