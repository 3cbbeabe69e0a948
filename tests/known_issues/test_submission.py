"""Submissions that are refused without cause, made in part, or admitted past a limit."""

import signal
from concurrent.futures import ThreadPoolExecutor

import faults
from harness import poll_until, wait_until
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    fill_disk_until_noticed,
    has_exited,
    kill_nodes,
    known_issue,
    start_command,
    submit_to_node,
)

MAX_ACTIVE_RUN_COUNT = 256


def assert_refusal_is_not_final(cluster, node_index, job_path):
    """A client of this node alone gets exit code 2 where a client of all would not fail over."""
    client = cluster.make_client(node_index)
    process = client.run("submit", job_path, "--retry-timeout", RECOVERY_TIMEOUT_S, exit_code=None)
    assert_promise(process.returncode != 2, process.stderr)


@known_issue("promise-1")
def test_full_node_does_not_refuse_job_finally(start_cluster, make_job):
    cluster = start_cluster(4)
    faults.mount_small_disks(cluster, 3)
    predecessor_id = complete_on_node(cluster, 0)
    fill_disk_until_noticed(cluster, 3)
    assert_refusal_is_not_final(cluster, 3, make_job(**TINY_JOB, continue_from=predecessor_id))


@known_issue("promise-1")
def test_minority_does_not_refuse_job_for_its_own_disk_space(start_cluster, make_job):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 3, 4)
    kill_nodes(cluster, 0, 1, 2)
    cluster.wait_until_connected([3, 4])
    job_path = make_job(**SLEEPING_JOB | {"slices": 200, "model": {"grid": [64, 48, 12]}})
    assert_refusal_is_not_final(cluster, 4, job_path)


@known_issue("promise-4")
def test_batch_with_invalid_job_creates_no_run(start_cluster, make_job):
    cluster = start_cluster(3)
    cluster.run(
        "submit", make_job(**TINY_JOB), make_job(**TINY_JOB, slots_per_solve=4), exit_code=2
    )
    run_count = len(cluster.read_json("list")["runs"])
    assert_promise(run_count == 0, f"run_count={run_count}")


@known_issue("promise-4")
def test_interrupted_submit_prints_its_request_id(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    # Only the nodes have IS_NODE, so the client is interrupted while a node validates its job.
    create_body = f"""if (getenv("IS_NODE")) {{
                        fclose(fopen("{tmp_path}/validating", "w"));
                        while (access("{tmp_path}/resumed", F_OK) != 0) usleep(10000);
                      }}"""
    compile_slab_plugin(model_directory, create_body=create_body)
    cluster = start_cluster(3, environment=model_environment | {"IS_NODE": 1})
    del cluster.environment["IS_NODE"]
    with start_command(cluster, "submit", make_job(**SLAB_JOB)) as process:
        wait_until((tmp_path / "validating").exists)
        process.terminate()
        has_exited(process, RECOVERY_TIMEOUT_S)
        (tmp_path / "resumed").touch()
        stdout, stderr = process.communicate()
    runs = poll_until(lambda: cluster.read_json("list")["runs"], RECOVERY_TIMEOUT_S)
    assert_promise(not runs or runs[0]["run_id"] in stdout or "--request-id" in stderr, stderr)


@known_issue("promise-13", is_race=True)
def test_active_run_limit_holds_while_first_node_is_paused(start_cluster):
    cluster = start_cluster(5)
    job = SLEEPING_JOB | {"slices": 1, "model": {"name": "cooling"}}
    early_count = MAX_ACTIVE_RUN_COUNT - 8
    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(
                lambda index: submit_to_node(cluster, index % 5, job, f"early-{index}"),
                range(early_count),
            )
        )
    cluster.signal_node(0, signal.SIGSTOP)
    with ThreadPoolExecutor(32) as executor:
        responses = executor.map(
            lambda index: cluster.post_job(job, node_index=1 + index % 4), range(32)
        )
    active_count = early_count + sum(response.status == 200 for response in responses)
    assert_promise(active_count <= MAX_ACTIVE_RUN_COUNT, f"active_count={active_count}")
