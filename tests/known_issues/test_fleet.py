"""The queue and the compute nodes of a cluster."""

import os
import random
import shutil

from support import faults
from support.command_models import write_command_job, write_counter_job
from support.compute_nodes import start_compute_nodes
from support.harness import poll_until, wait_until
from support.run_records import restart_with_keys
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    kill_nodes,
    known_issue,
    submit_to_node,
)


@known_issue("promise-173")
def test_owner_gets_a_turn_if_owners_outnumber_the_started_runs(start_cluster):
    cluster = start_cluster(3)
    restart_with_keys(cluster, max_started_runs=1)
    run_ids = [
        submit_to_node(cluster, 0, SLEEPING_JOB | {"owner": owner}, f"run-{index}")
        for index, owner in enumerate(["first", "first", "first", "first", "second"])
    ]

    def find_started_id():
        return next((i for i in run_ids if cluster.get_status(i)["state"] == "running"), None)

    started_ids = []
    for _ in range(3):
        started_ids.append(wait_until(find_started_id))
        cluster.run("cancel", started_ids[-1])
    assert_promise(run_ids[-1] in started_ids, [run_ids.index(i) for i in started_ids])


@known_issue("hang-203")
def test_full_temporary_directory_is_no_final_refusal(start_cluster, tmp_path):
    cluster = start_cluster(3)
    mount_point = faults.mount_tmpfs(cluster, tmp_path / "temporary", "size=16m,nr_inodes=200")
    cluster.kill_node(0)
    cluster.start_node(0, {"TMPDIR": mount_point})
    cluster.wait_until_connected()
    for index in range(os.statvfs(mount_point).f_ffree):
        (mount_point / f"filler-{index}").touch()
    job_path = write_counter_job(tmp_path / "job.toml")
    process = cluster.make_client(0).run("submit", job_path, "--retry-timeout", 3, exit_code=None)
    assert_promise(process.returncode != 2, process.stderr)


@known_issue("hang-204", is_race=True)
def test_no_member_fails_for_the_number_of_simultaneous_starts(start_cluster, make_job):
    cluster = start_cluster(3, "--solve-slots", 0)
    restart_with_keys(cluster, max_started_runs=1000)
    keys = TINY_JOB | {"steps": 4, "slices": 1, "model": {"grid": [8, 8, 2]}}
    first_id = cluster.submit(make_job(**keys))
    ensemble = {"perturbation": {"count": 900, "amplitude": 0.01}}
    cluster.run("submit", make_job(**keys, continue_from=first_id, ensemble=ensemble))
    start_compute_nodes(cluster, 2)

    def list_errors():
        runs = cluster.send_request(0, "GET", "/v1/runs?state=failed&limit=1").body.get("runs", [])
        return [run["error"] for run in runs]

    errors = poll_until(list_errors, 20)
    assert_promise(not errors, errors)


@known_issue("hang-202", is_race=True)
def test_continuation_survives_a_slow_transfer_of_its_bundle(start_cluster, tmp_path):
    cluster = start_cluster(5, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    compute_indexes = (
        3,
        4,
    )  # The refusal of a fleet's only machine would not fail the run at once.
    for index in compute_indexes:
        cluster.configure_node(
            index, role="compute", solve_slots=1, bundle_cache_directory="bundles"
        )
    faults.install_link_proxies(cluster)
    job_path = write_counter_job(tmp_path / "first.toml")
    (tmp_path / "counter/table.bin").write_bytes(random.Random(1).randbytes(16 * faults.MIB))
    kill_nodes(cluster, *compute_indexes)
    client = cluster.make_client(0)
    first_id = client.submit(job_path)
    keys = {"steps": 8, "slices": 4, "step_multiple": 2, "continue_from": first_id}
    run_id = client.submit(write_command_job(tmp_path / "second.toml", keys))
    client.run("hold", run_id)
    cluster.start_node(3)
    client.run("wait", first_id)
    cluster.kill_node(3)
    faults.wipe_disk(cluster, 3)
    shutil.rmtree(cluster.get_node_directory(3) / "bundles")
    for index in compute_indexes:
        cluster.start_node(index)
        cluster.link_proxies.rates_bytes_s.update({(source, index): 1e6 for source in range(3)})
    cluster.wait_until_connected()
    client.run("release", run_id)
    error = poll_until(lambda: cluster.get_status(run_id).get("error"), 20)
    assert_promise(not error, error)


@known_issue("hang-101")
def test_one_of_nine_silent_nodes_can_be_removed(start_cluster):
    cluster = start_cluster(24, "--solve-slots", 0)
    kill_nodes(cluster, *range(15, 24))
    cluster.wait_until_connected(range(15))
    arguments = ["cluster", "remove", "node-23", "--retry-timeout", 5]
    process = cluster.make_client(0).run(*arguments, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)
