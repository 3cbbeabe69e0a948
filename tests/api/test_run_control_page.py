"""The queue, holds, deadlines and ensembles on the status page, with generated data."""

import time
from collections.abc import Iterator

import pytest
from browser import Browser
from support.harness import wait_until
from synthetic_cluster import TOKEN, SyntheticCluster


@pytest.fixture
def server() -> Iterator[SyntheticCluster]:
    with SyntheticCluster(node_count=16, run_count=3) as server:
        yield server


def open_dashboard(browser: Browser, server: SyntheticCluster) -> None:
    browser.open_page(f"{server.url}#token={TOKEN}")
    wait_until(lambda: browser.get_text("#run-rows") and browser.get_text("#node-rows"))


def test_queue_positions_holds_and_slack_are_shown(
    browser: Browser, server: SyntheticCluster
) -> None:
    deadline_at_ms = round(1000 * (time.time() + 7200))
    server.runs[0].update(state="queued", held=True)
    server.runs[1].update(state="queued", queue_position=7, deadline_at_ms=deadline_at_ms)
    server.runs[1]["slack_s"] = -600
    server.runs[2].update(deadline_at_ms=deadline_at_ms, slack_s=1200)
    open_dashboard(browser, server)
    assert browser.get_texts("#run-rows .state") == ["running", "queued #7", "held"]
    slacks = [text.partition(", ")[2] for text in browser.get_texts("#run-rows .deadline")]
    assert slacks == ["20 min slack", "10 min late", ""]
    assert browser.get_texts("#warnings li") == ["Expected to miss its deadline (1 run): basin-1"]
    browser.get_element("#run-rows tr:nth-child(2)").click()
    browser.wait_for_text("#detail-message", "Number 7 in the queue")
    browser.get_element("#run-rows tr:nth-child(3)").click()
    browser.wait_for_text("#detail-message", "Held")


def test_run_that_waits_its_turn_is_not_overdue(browser: Browser, server: SyntheticCluster) -> None:
    for run in server.runs:
        run.update(accepted_count=200, last_saved_at_ms=1000 * (time.time() - 600))
    server.runs[2].update(state="queued", held=True)
    open_dashboard(browser, server)
    browser.wait_for_text("#warnings", "No slice saved for over 8 min (2 runs): basin-0, basin-1")
    server.runs[0]["last_saved_at_ms"] = 1000 * time.time()
    browser.wait_for_text("#health", "Healthy")


def test_filter_matches_whole_words_of_an_existing_name(
    browser: Browser, server: SyntheticCluster
) -> None:
    for run, name in zip(server.runs, ["night", "night-001", "nightly"], strict=True):
        run["name"] = name
    open_dashboard(browser, server)
    for text in ("night", "name:night"):
        browser.replace_input("#run-filter", text)
        assert browser.get_texts("#run-rows .name") == ["night", "night-001"]
    browser.replace_input("#node-filter", "name:node-1")
    assert browser.get_texts("#node-rows .name") == ["node-1"]


def test_ensemble_is_one_row_that_selects_its_members(
    browser: Browser, server: SyntheticCluster
) -> None:
    identity = {"ensemble_id": "e" * 16, "name": "<b>study", "member_count": 2}
    for index in range(2):
        member = {"member_index": index, "settings": {"model.seed": index}}
        server.runs[index]["ensemble"] = identity | member
    state = {"state": "running", "state_counts": {"failed": 1, "running": 1}}
    server.ensembles = [identity | state | {"owner": "ana", "submitted_at_ms": 0}]
    open_dashboard(browser, server)
    expected_cells = ["<b>study", "ana", "running", "1 failed, 1 running"]
    assert browser.get_texts("#ensemble-rows td") == expected_cells
    browser.wait_for_text("#detail-facts", "<b>study, member 0; model.seed = 0")
    browser.get_element("#ensemble-rows tr").click()
    assert browser.get_texts("#run-rows .name") == ["basin-0", "basin-1"]


def test_long_queue_is_counted_but_not_loaded(browser: Browser) -> None:
    with SyntheticCluster(node_count=4, run_count=10_000) as server:
        for index, run in enumerate(server.runs):
            run.pop("finished_at_ms", None)
            run["state"] = "running" if index == 5000 else "queued"
        open_dashboard(browser, server)
        assert browser.count_elements("#run-rows tr") == 401
        assert browser.get_text("#run-rows .name") == "basin-5000"
        assert "10000" in browser.get_texts("#summary strong")
        assert browser.get_element("#run-note").is_displayed()
