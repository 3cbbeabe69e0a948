"""Warnings of the status page, and expected finish times, that are false."""

import pytest
from api.browser import Browser
from harness import REPOSITORY, SLOW_JOB, poll_until, wait_until

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    known_issue,
    submit_to_node,
)


@pytest.fixture
def browser():
    with Browser() as browser:
        yield browser


def assert_no_warning(browser, cluster, text):
    browser.open_page(f"{cluster.nodes[0]['api_url']}/#token={cluster.get_token()}")
    wait_until(lambda: browser.get_text("#run-rows") and browser.get_text("#node-rows"))
    has_warning = poll_until(lambda: text in browser.get_text("#warnings"), RECOVERY_TIMEOUT_S)
    assert_promise(not has_warning, browser.get_text("#warnings"))


@known_issue("promise-15")
def test_drained_and_stopped_node_is_not_down(start_cluster, browser):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    cluster.run("cluster", "drain", "node-3")
    cluster.kill_node(3)
    cluster.wait_until_connected([0, 1, 2])
    complete_on_node(cluster, 0)
    assert_no_warning(browser, cluster, "Down")


@known_issue("promise-15")
def test_run_behind_higher_priority_gives_no_warning(start_cluster, browser):
    cluster = start_cluster(2)
    waiting_id = submit_to_node(cluster, 0, TINY_JOB | SLOW_JOB | {"priority": "low"})
    cluster.wait_for_slices(waiting_id, 1)
    for index in range(4):
        submit_to_node(cluster, 0, SLEEPING_JOB | {"priority": "urgent"}, f"urgent-{index}")
    script = "{ const getTime = Date.now; Date.now = () => getTime() + 3600000; }"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    assert_no_warning(browser, cluster, "No slice saved")


@known_issue("promise-16")
def test_expected_finish_of_queued_run_is_as_documented(start_cluster, make_job):
    cluster = start_cluster(2)
    predecessor_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(predecessor_id, 1)
    queued_id = cluster.submit(make_job(**SLOW_JOB, continue_from=predecessor_id))

    def has_expected_finish():
        runs = cluster.read_json("list")["runs"]
        return any(run["run_id"] == queued_id and "expected_finish_at_ms" in run for run in runs)

    document = " ".join((REPOSITORY / "docs/jobs.md").read_text().split())
    if "has no expected finish" in document:
        assert_promise(
            not poll_until(has_expected_finish, 30), "the queued run has an expected finish"
        )
