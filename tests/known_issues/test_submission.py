"""Submissions that are refused without cause, made in part, or admitted past a limit."""

import signal
from concurrent.futures import ThreadPoolExecutor

from .support import (
    SLEEPING_JOB,
    assert_promise,
    known_issue,
    submit_to_node,
)

MAX_ACTIVE_RUN_COUNT = 256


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


@known_issue("promise-4", is_race=True)
def test_concurrent_batches_are_not_submitted_in_part(start_cluster, make_job):
    cluster = start_cluster(2)
    paths = [make_job(**SLEEPING_JOB | {"slices": 1, "model": {"grid": [6, 4, 1]}})] * 200
    with ThreadPoolExecutor(2) as executor:
        processes = executor.map(lambda _: cluster.run("submit", *paths, exit_code=None), range(2))
    run_counts = [len(process.stdout.split()) for process in processes]
    assert_promise(set(run_counts) <= {0, len(paths)}, f"run_counts={run_counts}")
