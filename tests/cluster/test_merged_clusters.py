"""The runs and tokens of a restored cluster, after a merge of its original."""

import shutil
import time

import pytest
from support import faults
from support.harness import Client, format_toml, write_job
from support.scenarios import (
    FINAL_STATES,
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    TINY_JOB,
)
from support.stores import PACED_JOB

# Lasts 8 s, so that a test can hold it.
HELD_KEYS = {"cost": {"mode": "sleep", "step_cost_us": 200_000}}


class RestorableCluster:
    """Backs up, restores and merges `cluster`. A job's name is also its request ID."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory

    def submit_job(self, name, **keys):
        job_path = write_job(self.directory / f"{name}.toml", **TINY_JOB | keys)
        return self.cluster.read_json("submit", job_path, "--request-id", name)["run_id"]

    def submit_held_job(self, name, **keys):
        run_id = self.submit_job(name, **HELD_KEYS, **keys)
        self.cluster.run("hold", run_id)
        return run_id

    def copy_disks(self, prefix):
        self.cluster.stop_nodes()
        for index in range(len(self.cluster.nodes)):
            shutil.copytree(
                self.cluster.get_data_directory(index),
                self.directory / f"{prefix}-{index}",
                ignore=shutil.ignore_patterns("reserve"),
            )

    def create_backup(self):
        self.copy_disks("backup")
        self.cluster.start_nodes()

    def restore_backup(self):
        self.copy_disks("original")
        for index in range(len(self.cluster.nodes)):
            faults.restore_disk(self.cluster, index, self.directory / f"backup-{index}")
        self.cluster.recover()
        self.cluster.start_nodes()

    def merge_original(self):
        self.cluster.stop_nodes()
        self.cluster.recover("--merge", *self.directory.glob("original-*"))
        self.cluster.start_nodes()

    def assert_chain_is_fetched(self, run_id):
        options = ["--chain", "--output", self.directory / "chain.nc"]
        process = self.cluster.run("fetch", run_id, *options, exit_code=None)
        assert process.returncode == 0, process.stderr


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, "--solve-slots", 2, *HEARTBEAT_OPTIONS)


@pytest.fixture
def operator(cluster, tmp_path):
    return RestorableCluster(cluster, tmp_path)


def test_merge_keeps_the_cancellation_of_a_queued_continuation(cluster, operator):
    first_id = operator.submit_held_job("first")
    run_id = operator.submit_job("second", **SLEEPING_JOB, continue_from=first_id)
    operator.create_backup()
    cluster.run("release", first_id)
    cluster.wait_for_state(run_id, "running")
    operator.restore_backup()
    assert cluster.read_json("cancel", run_id)["state"] == "cancelled"
    operator.merge_original()
    state = cluster.read_json("status", run_id)["state"]
    assert state == "cancelled", state


def test_merge_keeps_a_chain_of_equal_jobs(cluster, operator):
    def submit_first_runs():
        first_id = operator.submit_held_job("first")
        return first_id, operator.submit_job("second", continue_from=first_id)

    operator.create_backup()
    first_id, second_id = submit_first_runs()
    last_id = operator.submit_job("third", continue_from=second_id)
    cluster.run("release", first_id)
    cluster.run("wait", last_id)
    operator.restore_backup()
    submit_first_runs()
    operator.merge_original()
    cluster.run("release", first_id, exit_code=None)
    cluster.run("wait", second_id)
    operator.assert_chain_is_fetched(last_id)


def test_merge_keeps_the_token_of_the_restored_cluster(cluster, operator, tmp_path):
    operator.create_backup()
    cluster.run("token", "issue", "analyst")
    cluster.run("token", "revoke", "analyst")
    operator.restore_backup()
    (tmp_path / "token").write_text(cluster.read_json("token", "issue", "analyst")["token"])
    operator.merge_original()
    config = {"api_urls": [cluster.nodes[0]["api_url"]], "token_file": "token"}
    (tmp_path / "analyst.toml").write_text(format_toml(config))
    process = Client(tmp_path / "analyst.toml").run("list", exit_code=None)
    assert process.returncode == 0, process.stderr


def test_chain_of_a_single_member_of_an_inner_slice_is_fetched(cluster, operator, make_job):
    first_id = cluster.complete_run(make_job(**TINY_JOB))
    keys = {
        "continue_from": {"run": first_id, "slice": 2},
        "ensemble": {"perturbation": {"count": 2, "amplitude": 0.01}},
    }
    run_id = cluster.read_json("submit", make_job(**TINY_JOB, **keys), "--member", 1)["run_id"]
    cluster.run("wait", run_id)
    operator.assert_chain_is_fetched(run_id)


def test_merged_queued_chain_does_not_continue_another_job(cluster, operator):
    def submit_first_runs(diffusivity_m2_s):
        model = TINY_JOB["model"] | {"horizontal_diffusivity_m2_s": diffusivity_m2_s}
        first_id = operator.submit_held_job("first", model=model)
        model = {"horizontal_diffusivity_m2_s": 500}
        return first_id, operator.submit_job("second", continue_from=first_id, model=model)

    operator.create_backup()
    first_id, second_id = submit_first_runs(100)
    last_id = operator.submit_job("third", continue_from=second_id)
    operator.restore_backup()
    submit_first_runs(1000)
    operator.merge_original()
    cluster.run("release", first_id)
    state = cluster.wait_for_state(last_id, *FINAL_STATES)["state"]
    assert state != "complete", "the original's run continued the restored cluster's job"


def test_repeated_merge_returns_the_predecessor_to_its_chain(cluster, operator):
    operator.create_backup()
    first_id = operator.submit_job("first")
    run_id = operator.submit_job("second", continue_from=first_id)
    cluster.run("wait", run_id)
    operator.restore_backup()
    cluster.run("wait", operator.submit_job("first", steps=48))
    operator.merge_original()
    cluster.run("delete", first_id)
    operator.merge_original()
    assert cluster.read_json("status", first_id)["state"] == "complete"
    operator.assert_chain_is_fetched(run_id)


def test_recovery_counts_only_the_slices_of_a_cancellation(start_cluster, make_job):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    run_id = cluster.submit(make_job(**PACED_JOB))
    cluster.wait_for_slices(run_id, 3)
    faults.isolate_nodes(cluster, 3, 4)
    final_count = cluster.make_client(0, 1, 2).read_json("cancel", run_id)["accepted_count"]
    time.sleep(10)  # The minority saves further slices.
    faults.restore_links(cluster)
    cluster.wait_for_state(run_id, "cancelled", node_index=3)
    cluster.stop_nodes()
    saved_count = cluster.recover("--dry-run")["runs"][0]["saved_count"]
    assert saved_count <= final_count, (saved_count, final_count)
