"""Runs that stay unavailable after several faults."""

from support import faults
from support.data_sets import import_forcing, make_file_inputs, write_forced_job, write_forcing
from support.harness import poll_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    assert_run_completes,
    complete_on_node,
    kill_nodes,
    known_issue,
)


@known_issue("hang-15")
def test_restart_of_second_node_during_outage_keeps_runs_available(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, 2, 1)
    cluster.start_node(1)
    cluster.wait_until_connected([0, 1])
    assert_run_completes(cluster, run_id)


@known_issue("hang-15")
def test_restart_of_four_of_five_nodes_keeps_runs_available(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    faults.assign_failure_domains(cluster, ["a", "a", "b", "c", "d"])
    assert len(cluster.wait_for_state(run_id, "complete")["record_holders"]) == 5
    kill_nodes(cluster, *range(5))
    for index in range(4):
        cluster.start_node(index)
    cluster.wait_until_connected(range(4))
    assert_run_completes(cluster, run_id)


@known_issue("hang-15")
def test_restart_of_two_of_three_nodes_keeps_imports_available(start_cluster, tmp_path):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    write_forcing(tmp_path, day_count=4)
    import_forcing(cluster, tmp_path)
    kill_nodes(cluster, *range(3))
    for index in range(2):
        cluster.start_node(index)
    cluster.wait_until_connected(range(2))
    job_path = write_forced_job(tmp_path, make_file_inputs(), name="forcing")
    options = ("--retry-timeout", int(RECOVERY_TIMEOUT_S))
    process = cluster.run("input", "import", job_path, *options, exit_code=None)
    assert process.returncode in (0, 3), process.stderr
    cluster.start_nodes()
    assert import_forcing(cluster, tmp_path)["uploaded_bytes"] == 0
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-15")
def test_restart_without_a_small_domain_keeps_submissions_available(start_cluster):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.assign_failure_domains(cluster, "aaabc")
    run_id = complete_on_node(cluster, 0)
    kill_nodes(cluster, *range(5))
    for index in range(4):
        cluster.start_node(index)
    cluster.wait_until_connected(range(4))
    is_accepted = poll_until(
        lambda: cluster.post_job(TINY_JOB, "outage").status == 200, RECOVERY_TIMEOUT_S
    )
    cluster.start_node(4)
    complete_on_node(cluster, 0, request_id="outage")
    cluster.wait_for_state(run_id, "complete")
    assert_promise(is_accepted, "the submission was accepted only after the return of node-4")
