"""The status page claims nothing about runs that it has not loaded, or from old data."""

import time
from pathlib import Path

import pytest
from browser import Browser
from support.harness import Cluster, wait_until, write_job
from support.scenarios import SLEEPING_JOB
from synthetic_cluster import TOKEN, SyntheticCluster

FAILING_DELIVERY = {"state": "retrying", "deliver_to": "archive", "slice_count": 0, "error": "EIO"}


def open_dashboard(browser: Browser, server: SyntheticCluster) -> None:
    browser.open_page(f"{server.url}#token={TOKEN}")
    wait_until(lambda: browser.get_text("#run-rows") and browser.get_text("#node-rows"))


def add_runs(server: SyntheticCluster, template_index: int, count: int, **fields: object) -> None:
    for index in range(len(server.runs), len(server.runs) + count):
        identity = {"run_id": f"{index:016x}", "name": f"basin-{index}"}
        server.runs.append(server.runs[template_index] | identity | fields)


def test_faults_among_thousands_of_runs_have_warnings(browser: Browser) -> None:
    with SyntheticCluster(node_count=4, run_count=4) as server:
        add_runs(server, 3, 2500)
        add_runs(server, 0, 500, state="queued")
        server.runs[1000]["delivery"] = FAILING_DELIVERY
        server.runs[2650].update(deadline_at_ms=round(1000 * time.time()) + 10**6, slack_s=-60)
        open_dashboard(browser, server)
        assert browser.get_texts("#warnings li") == [
            "Expected to miss its deadline (1 run): basin-2650",
            "Delivery to the store archive fails (1 run): basin-1000",
        ]
        browser.replace_input("#run-filter", "basin-2651")
        assert browser.get_text("#run-count") == "1 of 3004"


def test_partial_list_is_not_healthy(browser: Browser) -> None:
    with SyntheticCluster(node_count=4, run_count=1) as server:
        add_runs(server, 0, 1200, state="queued")
        open_dashboard(browser, server)
        browser.wait_for_text("#health", "Partly checked")


def test_long_history_does_not_delay_a_warning(browser: Browser) -> None:
    """Without a change, the ended runs are listed every 105 s."""
    with SyntheticCluster(node_count=4, run_count=4) as server:
        add_runs(server, 3, 3500)
        open_dashboard(browser, server)
        add_runs(server, 3, 1, delivery=FAILING_DELIVERY)
        browser.wait_for_text("#warnings", "Delivery to the store archive fails")
        server.runs[-1]["delivery"] = {"state": "delivered", "deliver_to": "a", "slice_count": 1}
        browser.wait_for_text("#health", "Healthy")
        server.runs[100]["degraded_slice_count"] = 1
        server.nodes[1]["mode"] = "removed"
        browser.wait_for_text("#warnings", "Saved slices have fewer than two copies")


def test_owner_filter_excludes_a_longer_name(browser: Browser) -> None:
    with SyntheticCluster(node_count=4, run_count=2) as server:
        server.runs[0]["owner"], server.runs[1]["owner"] = "ana", "ana-maria"
        open_dashboard(browser, server)
        browser.replace_input("#run-filter", "owner:ana")
        assert browser.get_texts("#run-rows .name") == ["basin-0"]


@pytest.mark.parametrize(
    ("accepted_count", "error_bound", "is_exact"), [(0, 0, False), (2, 0.1, False), (2, 0, True)]
)
def test_only_exact_saved_slices_have_no_error(
    browser: Browser, accepted_count: int, error_bound: float, is_exact: bool
) -> None:
    with SyntheticCluster(node_count=4, run_count=1) as server:
        server.runs[0].update(tolerance=0, accepted_count=accepted_count, error_bound=error_bound)
        open_dashboard(browser, server)
        browser.wait_for_text("#error-title", "Certified error")
        assert browser.get_element("#error-note").is_displayed() == is_exact


@pytest.mark.parametrize("width_px", [1280, 1440])
def test_long_slack_leaves_room_for_the_finish(browser: Browser, width_px: int) -> None:
    with (
        SyntheticCluster(node_count=4, run_count=1) as server,
        browser.emulate_viewport(width_px, 900),
    ):
        deadline_at_ms = round(1000 * time.time()) + 3 * 10**8
        server.runs[0].update(deadline_at_ms=deadline_at_ms, slack_s=200_000, owner="ana-maria")
        server.runs[0].update(state="queued", queue_position=100)
        open_dashboard(browser, server)
        assert browser.execute_script(
            "const viewport = document.querySelector('#runs .table-viewport');"
            "return viewport.scrollWidth <= viewport.clientWidth"
        )


def test_held_run_is_late_after_its_deadline(
    browser: Browser, cluster: Cluster, tmp_path: Path
) -> None:
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **SLEEPING_JOB, name="overdue"))
    cluster.run("hold", run_id)
    cluster.run("update", run_id, "--deadline", "3s")
    browser.open_page(f"{cluster.nodes[0]['api_url']}/#token={cluster.get_token()}")
    browser.wait_for_text("#warnings", "Expected to miss its deadline (1 run): overdue")
    browser.wait_for_text("#run-rows .deadline", "late")
    assert "MISSED" in cluster.run("status", run_id).stdout
    cluster.run("delete", run_id)


def test_named_token_shows_its_revocation_and_a_lost_majority(
    browser: Browser, start_cluster
) -> None:
    cluster = start_cluster(3)

    def open_page(name: str) -> None:
        token = cluster.read_json("token", "issue", name)["token"]
        browser.open_page(f"{cluster.nodes[0]['api_url']}/#token={token}")
        browser.wait_for_text("#health", "Healthy")

    open_page("former")
    cluster.run("token", "revoke", "former")
    browser.wait_for_text("#error-banner", "revoked")
    open_page("analyst")
    cluster.kill_node(1)
    cluster.kill_node(2)
    browser.wait_for_text("#health", "No majority")
    banner = browser.get_text("#error-banner")
    assert "no majority of the nodes that hold this token" in banner
    assert "data_set_id" not in banner
