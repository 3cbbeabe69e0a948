"""The status page as parareald serves it, under its content security policy."""

import shlex
import signal
import time

from selenium.webdriver.common.keys import Keys
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import SLOW_JOB, poll_until, read_state, start_daemon, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import SLEEPING_JOB, TINY_JOB, submit_to_node


def open_run(browser, cluster, run_id):
    browser.open_page(f"{cluster.nodes[1]['api_url']}/#token={cluster.get_token()}&run={run_id}")


def test_map_shows_the_surface_of_the_fetched_state(browser, cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job(name="<b>basin</b>", slices=1))
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    surface = read_state(tmp_path / "raw/slice_00000.f64")[: 16 * 12]

    open_run(browser, cluster, run_id)
    browser.wait_for_text("#map-label", "end of slice 0")
    assert browser.get_text("#detail-name") == "<b>basin</b>"
    cluster.run("fetch", run_id, "--step", 0, "--raw", tmp_path / "start")
    (start_path,) = (tmp_path / "start").glob("*.f64")
    maximum = max(surface + read_state(start_path)[: 16 * 12])
    assert browser.get_text("#map-maximum") == f"{maximum:#.3g} °C"
    assert browser.get_text("#map-time") == "0001-01-28 18:40"
    is_drawn = [browser.get_map_pixel(x, 11 - y)[3] > 0 for y in range(12) for x in range(16)]
    assert is_drawn == [value != 0 for value in surface]
    assert browser.count_elements("#node-grid div") == 4
    browser.get_element("#map-slider").send_keys(Keys.HOME)
    browser.wait_for_text("#map-time", "0001-01-01 00:00")
    assert cluster.read_json("status", run_id)["scheme"]["reason"] in browser.get_text("#detail")
    cluster.run(*shlex.split(browser.get_text("#fetch-command"))[1:], cwd=tmp_path)
    assert (tmp_path / f"{run_id}.nc").exists()
    assert browser.get_log("browser") == []


def test_command_model_has_a_fetch_command_and_no_map(browser, cluster, tmp_path):
    run_id = cluster.complete_run(write_counter_job(tmp_path / "job.toml"))
    open_run(browser, cluster, run_id)
    browser.wait_for_text("#map-label", "no map")
    cluster.run(*shlex.split(browser.get_text("#fetch-command"))[1:], cwd=tmp_path)
    assert (tmp_path / run_id / "run.json").exists()
    assert browser.get_log("browser") == []


def test_page_shows_a_viewer_the_output_of_a_slice_as_text(
    browser, start_cluster, model_directory, model_environment, make_job
):
    compile_slab_plugin(model_directory, 'printf("<b>step %ld</b>\\n", (long)first_step_index);')
    cluster = start_cluster(3, environment=model_environment)
    run_id = cluster.complete_run(make_job(**SLAB_JOB | {"steps": 8, "slices": 2}))
    token = cluster.read_json("token", "issue", "wall", "--role", "viewer")["token"]
    browser.open_page(f"{cluster.nodes[1]['api_url']}/#token={token}&run={run_id}")
    browser.wait_for_text("#log", "Model output")
    browser.get_element("#log summary").click()
    browser.wait_for_text("#log-text", "<b>step 4</b>")
    browser.get_element("#log-slice").send_keys(Keys.ARROW_DOWN)
    browser.wait_for_text("#log-text", "<b>step 0</b>")
    cluster.run("token", "revoke", "wall")
    browser.wait_for_text("#error-banner", "The token is wrong")


def test_long_log_starts_with_a_marker_and_a_whole_line(browser, cluster, tmp_path):
    script = COUNTER_SCRIPT + f"echo {'x' * 60}\n" * 5000
    run_id = cluster.complete_run(write_counter_job(tmp_path / "job.toml", script=script))
    open_run(browser, cluster, run_id)
    browser.wait_for_text("#detail-message", "Complete")
    browser.get_element("#log summary").click()
    browser.wait_for_text("#log-text", f"parareal logs prints it.]\n{'x' * 60}\n")


def test_page_follows_a_run_until_it_is_cancelled(browser, cluster, make_job):
    run_id = cluster.submit(make_job(**SLOW_JOB))
    try:
        open_run(browser, cluster, run_id)
        browser.wait_for_text("#detail-message", "Later slices wait for slice")
        browser.wait_for_text("#detail-facts", "≈")
    finally:
        cluster.run("cancel", run_id)
    browser.wait_for_text("#detail-message", "Cancelled")
    browser.wait_for_text(f"tr[data-key='{run_id}']", "cancelled")


def test_https_page_reports_that_its_node_is_paused_or_killed(browser, start_cluster, make_job):
    cluster = start_cluster(3)
    run_id = cluster.complete_run(make_job(name="basin"))
    cluster.kill_node(0)
    config_path = cluster.directory / "node-0/node.toml"
    api_url = cluster.nodes[0]["api_url"].replace("http:", "https:")
    config_path.write_text(f'api_url = "{api_url}"\n{config_path.read_text()}')

    with start_daemon(config_path) as daemon:
        client = cluster.make_client(1)
        wait_until(lambda: api_url in client.run("cluster", "status", "--json").stdout)
        browser.open_page(f"{api_url}/#token={cluster.get_token()}&run={run_id}")
        browser.wait_for_text("#health", "Healthy")
        daemon.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: browser.get_text("#health") == "Out of date", timeout_s=20)
            assert "node-0, which serves this page, does not" in browser.get_text("#error-banner")
            for selector in ("#summary .card", "#run-rows", "#node-rows", "#detail-content"):
                assert browser.is_dimmed(selector)
            browser.execute_script("scrollTo(0, document.body.scrollHeight)")
            assert browser.is_in_viewport("#error-banner")
        finally:
            daemon.send_signal(signal.SIGCONT)
        wait_until(lambda: not browser.is_dimmed("#node-rows"))
        daemon.kill()
    browser.wait_for_text("#error-banner", "node-0, which serves this page, does not answer")
    assert cluster.get_token() not in browser.page_source
    with browser.open_tab("#error-banner a"):
        browser.wait_for_text("#connection-status", "node-")
        assert "node-0" not in browser.get_text("#connection-status")
        browser.wait_for_text("#detail-name", "basin")


def test_page_names_the_down_nodes_when_the_majority_is_lost(browser, start_cluster):
    cluster = start_cluster(3)
    url = f"{cluster.nodes[0]['api_url']}/#token={cluster.get_token()}"
    browser.open_page(url)
    browser.wait_for_text("#health", "Healthy")
    cluster.kill_node(1)
    cluster.kill_node(2)
    for expected_run_count in ("0", ""):  # The open page, then a new one.
        browser.wait_for_text("#warnings", "Down (2 nodes): node-1, node-2")
        browser.wait_for_text("#error-banner", "cannot list the runs: it reaches only 1 of 3")
        assert browser.get_text("#health") == "No majority"
        assert browser.get_text("#run-count") == expected_run_count
        assert "1 / 3" in browser.get_text("#summary")
        assert browser.is_dimmed("#run-rows") and not browser.is_dimmed("#node-rows")
        browser.open_page(url)


def test_page_follows_drains_until_a_run_stalls(browser, start_cluster, make_job):
    cluster = start_cluster(4, "--solve-slots", 1)
    open_run(browser, cluster, cluster.complete_run(make_job()))
    browser.wait_for_text("#summary", "of 4 solve slots")
    cluster.run("cluster", "drain", "node-3", "--no-wait")
    browser.wait_for_text("[data-key=node-3] .state", "drained")
    assert "of 3 solve slots" in browser.get_text("#summary")
    cluster.kill_node(3)
    browser.wait_for_text("[data-key=node-3] .state", "stopped")
    browser.wait_for_text("#health", "Healthy")

    cluster.submit(make_job(**SLOW_JOB))
    for index in range(3):
        cluster.run("cluster", "drain", f"node-{index}", "--no-wait")
    browser.wait_for_text("#warnings", "No node accepts work")
    browser.wait_for_text("#warnings", "Stalled: no live, active node")
    assert browser.get_text("#node-rows").count("not yet safe to stop") >= 2


def test_page_withdraws_safe_to_stop_when_a_mode_changes(browser, start_cluster, make_job):
    cluster = start_cluster(4)
    open_run(browser, cluster, cluster.complete_run(make_job()))
    cluster.run("cluster", "drain", "node-3", "--no-wait")
    browser.wait_for_text("[data-key=node-3] .state", "drained")
    cluster.run("cluster", "drain", "node-2", "--no-wait")
    for name in ("node-2", "node-3"):
        browser.wait_for_text(f"[data-key={name}] .details", "no majority")
        assert browser.get_text(f"[data-key={name}] .state") == "draining"


def list_finish_times_s(cluster):
    """Returns the remaining time by run ID, or None while a run has no forecast."""
    runs = cluster.read_json("list")["runs"]
    if not all("expected_finish_at_ms" in run for run in runs):
        return None
    return {run["run_id"]: run["expected_finish_at_ms"] / 1000 - time.time() for run in runs}


def test_finish_includes_queued_continuations(browser, start_cluster, make_job):
    cluster = start_cluster(3)
    run_ids = [cluster.submit(make_job(**SLOW_JOB | {"steps": 50_000}, name="year-0"))]
    for index in (1, 2):
        job_keys = SLOW_JOB | {"steps": 200_000, "model": {}, "name": f"year-{index}"}
        run_ids.append(cluster.submit(make_job(**job_keys, continue_from=run_ids[-1])))

    times_s = wait_until(lambda: list_finish_times_s(cluster))
    for index in (1, 2):  # Each has 200,000 steps of 20 ms.
        assert times_s[run_ids[index]] - times_s[run_ids[index - 1]] >= 4000
    status_text = cluster.make_client(2).run("status", run_ids[2]).stdout
    assert f"waits for run {run_ids[1]} (year-1)" in status_text
    open_run(browser, cluster, run_ids[2])
    browser.wait_for_text("#detail-message", "Queued until run year-1 is complete.")
    browser.wait_for_text("#detail-facts", "≈")
    browser.wait_for_text("#run-summary", " h ")


def test_runs_behind_an_urgent_run_name_it_and_have_a_finish(browser, start_cluster, make_job):
    cluster = start_cluster(3, "--solve-slots", 1)
    job_keys = SLOW_JOB | {"steps": 50_000, "splitting": True}
    urgent_id = cluster.submit(make_job(**job_keys, name="storm", priority="urgent"))
    cluster.wait_for_slices(urgent_id, 1)
    low_id = cluster.submit(make_job(**job_keys | {"steps": 1_500_000}, priority="low"))

    times_s = wait_until(lambda: list_finish_times_s(cluster))
    assert times_s[low_id] >= 10_000  # 30,000 s of work on 3 slots.
    open_run(browser, cluster, urgent_id)
    browser.wait_for_text("#run-summary", " h ")
    open_run(browser, cluster, low_id)
    browser.wait_for_text("#detail-message", "behind the urgent run storm")


def open_overview(browser, cluster):
    browser.open_page(f"{cluster.nodes[0]['api_url']}/#token={cluster.get_token()}")
    wait_until(lambda: browser.get_text("#run-rows") and browser.get_text("#node-rows"))


def test_drained_and_stopped_node_is_not_down_after_a_reload(browser, start_cluster, make_job):
    cluster = start_cluster(4, "--heartbeat-interval-ms", 250)
    cluster.run("cluster", "drain", "node-3")
    cluster.kill_node(3)
    cluster.wait_until_connected([0, 1, 2])
    cluster.complete_run(make_job())
    open_overview(browser, cluster)

    def is_stopped():
        assert "Down" not in browser.get_text("#warnings")
        return browser.get_text("[data-key=node-3] .state") == "stopped"

    wait_until(is_stopped)


def test_run_behind_higher_priority_gives_no_warning(browser, start_cluster):
    cluster = start_cluster(2)
    waiting_id = submit_to_node(cluster, 0, TINY_JOB | SLOW_JOB | {"priority": "low"})
    cluster.wait_for_slices(waiting_id, 1)
    for index in range(4):
        submit_to_node(cluster, 0, SLEEPING_JOB | {"priority": "urgent"}, f"urgent-{index}")
    script = "{ const getTime = Date.now; Date.now = () => getTime() + 3600000; }"
    added = browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    try:
        open_overview(browser, cluster)
        assert not poll_until(lambda: "No slice saved" in browser.get_text("#warnings"), 10)
    finally:
        browser.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", added)
