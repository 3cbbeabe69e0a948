"""Each side of a partition grants the last reservations of active runs."""

import time
from concurrent.futures import ThreadPoolExecutor

from support import faults
from support.run_records import MAX_ACTIVE_RUN_COUNT
from support.scenarios import SLEEPING_JOB, assert_promise, known_issue, submit_to_node

LATE_RUN_COUNT = 8


@known_issue("promise-13", is_race=True)
def test_active_run_limit_holds_across_a_short_partition(start_cluster):
    """The partition must end while the minority still awaits votes for a run that it reserved."""
    cluster = start_cluster(5)
    faults.install_link_proxies(cluster)
    job = SLEEPING_JOB | {"slices": 1, "model": {"name": "cooling"}}

    def submit_to_majority(index):
        return submit_to_node(cluster, 2, job, f"run-{index}")

    def post_to_minority(index):
        time.sleep(1.5 + 0.4 * index)
        return cluster.post_job(job)

    with ThreadPoolExecutor(2 * LATE_RUN_COUNT) as executor:
        list(executor.map(submit_to_majority, range(LATE_RUN_COUNT, MAX_ACTIVE_RUN_COUNT)))
        faults.isolate_nodes(cluster, 0, 4)
        responses = executor.map(post_to_minority, range(LATE_RUN_COUNT))
        list(executor.map(submit_to_majority, range(LATE_RUN_COUNT)))
        faults.restore_links(cluster)
    active_count = MAX_ACTIVE_RUN_COUNT + sum(response.status == 200 for response in responses)
    assert_promise(active_count <= MAX_ACTIVE_RUN_COUNT, f"{active_count=}")
