"""Submissions that are refused without cause, made in part, or admitted past a limit."""

import signal
from concurrent.futures import ThreadPoolExecutor

from support.run_records import MAX_ACTIVE_RUN_COUNT
from support.scenarios import (
    SLEEPING_JOB,
    assert_promise,
    known_issue,
    submit_to_node,
)


@known_issue("promise-13", is_race=True)
def test_active_run_limit_holds_when_first_node_resumes(start_cluster):
    cluster = start_cluster(5)
    job = SLEEPING_JOB | {"slices": 1, "model": {"name": "cooling"}}
    cluster.signal_node(0, signal.SIGSTOP)
    with ThreadPoolExecutor(16) as executor:
        # The node receives these together with the runs that its catalog lacks.
        futures = [executor.submit(cluster.post_job, job) for _ in range(8)]
        cluster.wait_until_connected(range(1, 5))
        list(
            executor.map(
                lambda index: submit_to_node(cluster, 1 + index % 4, job, f"run-{index}"),
                range(MAX_ACTIVE_RUN_COUNT),
            )
        )
        cluster.signal_node(0, signal.SIGCONT)
    active_count = MAX_ACTIVE_RUN_COUNT + sum(future.result().status == 200 for future in futures)
    assert_promise(active_count <= MAX_ACTIVE_RUN_COUNT, f"active_count={active_count}")


@known_issue("promise-4", is_race=True)
def test_concurrent_batches_are_not_submitted_in_part(start_cluster, make_job):
    cluster = start_cluster(2)
    paths = [make_job(**SLEEPING_JOB | {"slices": 1, "model": {"grid": [6, 4, 1]}})] * 200
    with ThreadPoolExecutor(2) as executor:
        processes = executor.map(lambda _: cluster.run("submit", *paths, exit_code=None), range(2))
    run_counts = [len(process.stdout.split()) for process in processes]
    assert_promise(set(run_counts) <= {0, len(paths)}, f"run_counts={run_counts}")
