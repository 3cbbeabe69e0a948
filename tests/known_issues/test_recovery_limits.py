"""Limits of merges, recomputations, removals and retention."""

import shutil
import time

from support.harness import poll_until
from support.run_records import DAY_S, SHORT_JOB
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    assert_promise,
    complete_on_node,
    kill_nodes,
    known_issue,
    run_disabled_simulator_test,
)


@known_issue("wrong-121")
def test_merge_links_no_changed_state_to_another_job() -> None:
    run_disabled_simulator_test(
        "RecoveryPlanTest.*LinksNoChangedState*", "get_initial_state_digest", "protocol_test"
    )


@known_issue("wrong-1133")
def test_merge_keeps_the_disproof_of_an_ancestor_that_is_left_out() -> None:
    run_disabled_simulator_test(
        "PredecessorLinksTest.DISABLED_AncestorThat*", "merge_ancestor_disproof", "protocol_test"
    )


@known_issue("wrong-1136")
def test_merge_applies_no_failure_of_another_job() -> None:
    run_disabled_simulator_test(
        "PredecessorLinksTest.DISABLED_FailureOf*", "merge_ancestor_disproof", "protocol_test"
    )


@known_issue("loss-103")
def test_recovery_from_one_of_three_disks_knows_every_run(start_cluster) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    kill_nodes(cluster, 2)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    for index in (0, 1):
        shutil.rmtree(cluster.get_data_directory(index))
    cluster.recover()
    cluster.start_nodes()
    run_ids = [run["run_id"] for run in cluster.read_json("list")["runs"]]
    assert_promise(run_id in run_ids, run_ids)


@known_issue("hang-101")
def test_silent_half_of_the_nodes_can_be_removed(start_cluster) -> None:
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    complete_on_node(cluster, 0)
    kill_nodes(cluster, 2, 3)
    cluster.wait_until_connected([0, 1])
    arguments = ["cluster", "remove", "node-2", "node-3", "--retry-timeout", 1]
    process = cluster.make_client(0).run(*arguments, exit_code=None)
    assert process.returncode == 0 or "cluster recover" in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-102")
def test_start_state_of_a_complete_run_is_not_replayed_from_slice_0() -> None:
    run_disabled_simulator_test("RepairTest.*IsNotReplayedFromTheFirstSlice", "first_index")


@known_issue("promise-107")
def test_interrupted_submission_survives_the_removal_of_its_holders() -> None:
    run_disabled_simulator_test("RemovalTest.*InterruptedSubmissionSurvives*", "failure().code()")


@known_issue("promise-34", is_race=True)
def test_retention_includes_the_downtime_of_the_cluster(start_cluster) -> None:
    retention_s = 6
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0, SHORT_JOB | {"retention_days": retention_s / DAY_S})
    cluster.stop_nodes()
    time.sleep(retention_s)
    cluster.start_nodes()

    def is_deleted() -> bool:
        return cluster.send_request(0, "GET", f"/v1/runs/{run_id}").status in (404, 410)

    assert_promise(poll_until(is_deleted, 1), "the run has outlived its retention")
