"""Submissions that are refused without cause or made in part."""

from concurrent.futures import ThreadPoolExecutor

from support.run_records import restart_with_keys
from support.scenarios import (
    SLEEPING_JOB,
    assert_promise,
    known_issue,
    run_disabled_simulator_test,
)


@known_issue("promise-4", is_race=True)
def test_concurrent_batches_are_not_submitted_in_part(start_cluster, make_job):
    cluster = start_cluster(2)
    restart_with_keys(cluster, max_active_runs=256)
    paths = [make_job(**SLEEPING_JOB | {"slices": 1, "model": {"grid": [6, 4, 1]}})] * 200
    with ThreadPoolExecutor(2) as executor:
        processes = executor.map(lambda _: cluster.run("submit", *paths, exit_code=None), range(2))
    run_counts = [len(process.stdout.split()) for process in processes]
    assert_promise(set(run_counts) <= {0, len(paths)}, f"run_counts={run_counts}")


@known_issue("promise-104")
def test_submission_that_a_deletion_overtakes_leaves_no_run():
    run_disabled_simulator_test(
        "DataSetTest.DISABLED_SubmissionThatADeletionOvertakesLeavesNoRun", "has a run"
    )
