"""The queue and the compute nodes of a cluster."""

import os
import random
import shutil

from support import faults
from support.command_models import write_command_job, write_counter_job
from support.compute_nodes import list_members, start_compute_nodes
from support.harness import is_process_running, poll_until, wait_until
from support.model_builders import SLAB_JOB, write_slab_python_model
from support.run_records import restart_with_keys
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    kill_nodes,
    known_issue,
    submit_to_node,
)


@known_issue("hang-179")
def test_compute_node_follows_a_rotation_of_credentials(start_cluster, tmp_path):
    cluster = start_cluster(1, *HEARTBEAT_OPTIONS)
    (node,) = start_compute_nodes(cluster, 1)
    cluster.run("cluster", "init", "--directory", tmp_path / "new", "127.0.0.1", "127.0.0.2")
    certificate_path = cluster.directory / "cluster.crt"
    old_text, new_text = certificate_path.read_text(), (tmp_path / "new/cluster.crt").read_text()

    def restart_storage_node():
        """Returns whether the compute node has rejoined, or has exited for its restart."""
        cluster.kill_node(0)
        cluster.start_nodes()
        return poll_until(
            lambda: (
                node.process.poll() is not None
                or list_members(cluster).get(node.name, {}).get("alive")
            ),
            RECOVERY_TIMEOUT_S,
        )

    certificate_path.write_text(old_text + new_text)
    restart_storage_node()
    certificate_path.write_text(new_text + old_text)
    shutil.copy(tmp_path / "new/cluster.key", cluster.directory)
    assert_promise(restart_storage_node(), node.read_log()[-500:])


@known_issue("promise-172")
def test_compute_node_counts_the_queued_runs(start_cluster):
    cluster = start_cluster(3, "--solve-slots", 0)
    restart_with_keys(cluster, max_started_runs=1)
    cluster.start_compute_node("compute")
    wait_until(lambda: "compute" in list_members(cluster))
    for index in range(4):
        submit_to_node(cluster, 0, SLEEPING_JOB, f"run-{index}")
    cluster.nodes.append(list_members(cluster)["compute"])

    def count_queued_runs(node_index):
        return cluster.send_request(node_index, "GET", "/v1/cluster").body["queued_run_count"]

    wait_until(lambda: count_queued_runs(0))
    assert_promise(poll_until(lambda: count_queued_runs(3), 5), "queued_run_count is 0")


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


@known_issue("promise-170", is_race=True)
def test_gangs_fit_into_the_memory_of_their_node(
    start_cluster, make_job, model_environment, tmp_path
):
    """Each solve marks its share of the state in a file while it runs, and allocates nothing."""
    members = """
    def advance_tile(self, state, first_step_index, step_count, tile):
        return self.advance_fine(state, first_step_index, step_count)
"""
    marker = f'pathlib.Path(f"{tmp_path}/tile-{{os.getpid()}}-{{heat.size}}")'
    step_body = f"path = {marker}; path.touch(); time.sleep(0.2); path.unlink()"
    write_slab_python_model(tmp_path / "model", step_body, members=members)
    cluster = start_cluster(3, "--solve-slots", 0, environment=model_environment)
    keys = SLAB_JOB | {"steps": 400, "model": {"source": str(tmp_path / "model/slab.model.py")}}
    for _ in range(3):
        cluster.submit(make_job(**keys, memory_gib=0.4, splitting=True))
    start_compute_nodes(cluster, 1, "--memory-gib", 0.6, slot_count=3)

    def sum_memory_gib():
        tiles = [path.name.split("-")[1:] for path in tmp_path.glob("tile-*")]
        return sum(0.4 * int(size) / 2 for pid, size in tiles if is_process_running(pid))

    wait_until(sum_memory_gib)
    assert_promise(not poll_until(lambda: sum_memory_gib() > 0.6, 10), sum_memory_gib())


@known_issue("hang-101")
def test_one_of_nine_silent_nodes_can_be_removed(start_cluster):
    cluster = start_cluster(24, "--solve-slots", 0)
    kill_nodes(cluster, *range(15, 24))
    cluster.wait_until_connected(range(15))
    arguments = ["cluster", "remove", "node-23", "--retry-timeout", 5]
    process = cluster.make_client(0).run(*arguments, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)
