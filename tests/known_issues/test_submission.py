"""Submissions that are refused without cause, made in part, or admitted past a limit."""

from concurrent.futures import ThreadPoolExecutor

from test_active_run_limit import MAX_ACTIVE_RUN_COUNT, submit_past_limit

from .support import (
    SLEEPING_JOB,
    assert_promise,
    known_issue,
)


@known_issue("promise-13", is_race=True)
def test_active_run_limit_holds_while_first_three_nodes_are_paused(start_cluster):
    active_count = submit_past_limit(start_cluster(7), paused_count=3)
    assert_promise(active_count <= MAX_ACTIVE_RUN_COUNT, f"active_count={active_count}")


@known_issue("promise-4", is_race=True)
def test_concurrent_batches_are_not_submitted_in_part(start_cluster, make_job):
    cluster = start_cluster(2)
    paths = [make_job(**SLEEPING_JOB | {"slices": 1, "model": {"grid": [6, 4, 1]}})] * 200
    with ThreadPoolExecutor(2) as executor:
        processes = executor.map(lambda _: cluster.run("submit", *paths, exit_code=None), range(2))
    run_counts = [len(process.stdout.split()) for process in processes]
    assert_promise(set(run_counts) <= {0, len(paths)}, f"run_counts={run_counts}")
