"""The status page in Chromium, with 512 nodes and 200 runs of generated data."""

import math
import time

import pytest
from browser import Browser
from openapi_document import get_response_content, validate_json
from selenium.webdriver.common.keys import Keys
from support.harness import wait_until
from synthetic_cluster import (
    GRID_SIZE,
    LAND_WIDTH,
    TOKEN,
    SyntheticCluster,
    make_activity,
    make_surface,
)

MARKUP = '<img src=x onerror="document.title=1"><b>&amp;'


@pytest.fixture
def server():
    with SyntheticCluster(node_count=512, run_count=200) as server:
        yield server


def open_dashboard(browser, server, fragment=""):
    browser.open_page(f"{server.url}#token={TOKEN}{fragment}")
    browser.wait_for_text("#map-label", "end of slice")
    wait_until(lambda: browser.get_text("#run-rows") and browser.get_text("#node-rows"))


def get_run_names(browser):
    return browser.get_texts("#run-rows .name")


def test_generated_data_follows_the_openapi_document(server):
    run_path = f"/v1/runs/{server.runs[0]['run_id']}"
    for operation_id, target in {
        "getCluster": "/v1/cluster",
        "listRuns": "/v1/runs",
        "getRun": run_path,
        "listSlices": f"{run_path}/slices?from=0",
    }.items():
        schema = get_response_content(operation_id, 200)["application/json"]["schema"]
        document = server.answer_request(target)
        validate_json(document, schema)


def test_every_run_and_node_is_shown_without_horizontal_scrolling(browser, server):
    open_dashboard(browser, server)
    assert browser.count_elements("#run-rows tr") == 200
    assert browser.count_elements("#node-grid div") == 512
    assert browser.count_elements("#node-grid .down") == 5
    assert "Down (5 nodes): node-99, node-199" in browser.get_text("#warnings")
    assert "507 / 512" in browser.get_text("#summary")
    assert "≈" in browser.get_text("#run-rows tr td:last-child")
    assert browser.count_elements("#sweep-chart .cells.correcting") == 2  # With the overview.
    assert browser.count_elements("#error-chart .line") == 2
    assert browser.execute_script("return document.body.scrollWidth <= innerWidth")
    assert browser.get_log("browser") == []
    assert TOKEN not in browser.current_url


def test_departed_compute_nodes_are_no_warning(browser, server) -> None:
    for index, node in enumerate(server.nodes):
        node.update(role="storage" if index < 5 else "compute", alive=index < 25, mode="active")
    open_dashboard(browser, server)
    assert browser.count_elements("#node-grid .departed") == 487
    assert "node-" not in browser.get_text("#warnings")
    assert "5 / 5" in browser.get_text("#summary")
    assert "20 compute nodes" in browser.get_text("#summary")
    browser.get_element("#node-filter").send_keys("role:storage")
    wait_until(lambda: browser.get_texts("#node-rows .role") == ["storage"] * 5)


def test_page_shows_nothing_until_the_right_token_is_entered(browser, server):
    browser.open_page(server.url)
    browser.get_element("#token-input").send_keys("wrong", Keys.ENTER)
    browser.wait_for_text("#error-banner", "The token is wrong")
    assert not browser.get_element("#dashboard").is_displayed()
    browser.get_element("#token-input").send_keys(f" {TOKEN} ", Keys.ENTER)
    browser.wait_for_text("#run-count", "200")
    assert not browser.get_element("#error-banner").is_displayed()

    browser.get_element("#sign-out").click()
    wait_until(lambda: browser.count_elements("#token-form:not([hidden])") == 1)
    assert "basin" not in browser.page_source
    assert browser.execute_script("return sessionStorage.length") == 0


def test_markup_in_names_and_messages_stays_text(browser, server):
    run = server.runs[17]
    run.update(name=MARKUP, owner=MARKUP, error={"code": "model_failure", "message": MARKUP})
    server.nodes[99]["name"] = MARKUP
    open_dashboard(browser, server, f"&run={run['run_id']}")
    for selector in ("#detail-name", "#detail-message", "#run-rows", "#node-rows", "#warnings"):
        assert MARKUP in browser.get_text(selector)
    assert browser.count_elements("main img, main b") == 0


def test_filter_and_click_select_a_run(browser, server):
    open_dashboard(browser, server)
    browser.get_element("#run-filter").send_keys("BASIN-123")
    browser.wait_for_text("#run-count", "1 of 200")
    browser.get_element("#run-rows tr").click()
    browser.wait_for_text("#detail-message", "Complete")
    browser.wait_for_text("#map-label", "end of slice 511")
    assert browser.current_url.endswith(f"#run={123:016x}")


def test_map_shows_each_state_with_its_date_on_one_scale_and_north_up(browser, server):
    open_dashboard(browser, server, f"&run={3:016x}")
    browser.get_element("#map-slider").send_keys(Keys.HOME)
    browser.wait_for_text("#map-label", "start state")
    assert browser.get_text("#map-time") == "2024-02-27 12:00"
    browser.get_element("#map-slider").send_keys(Keys.RIGHT, Keys.RIGHT)
    browser.wait_for_text("#map-label", "end of slice 1")
    assert browser.get_text("#map-time") == "2024-03-04 22:10"  # 781 steps, and no 29 February.
    assert browser.get_texts(".map-scale span") == ["35.1 °C", "10.1 °C"]
    browser.get_element("#map-fit").click()
    assert browser.get_text("#map-maximum") == "30.0 °C"
    assert browser.get_map_pixel(LAND_WIDTH - 1, 0)[3] == 0
    north, south = (browser.get_map_pixel(LAND_WIDTH, y) for y in (0, GRID_SIZE - 1))
    assert north[2] > north[0] and south[0] > south[2]


def test_map_of_a_thinned_run_shows_the_next_kept_state(browser, server):
    server.runs[3].update(keep_every_slices=4, thinned_slice_count=6)
    open_dashboard(browser, server, f"&run={3:016x}")
    browser.get_element("#map-slider").send_keys(Keys.HOME)
    browser.wait_for_text("#map-label", "start state")
    for key_count, label in ((1, "end of slice 3"), (4, "end of slice 6"), (3, "end of slice 7")):
        browser.get_element("#map-slider").send_keys(Keys.RIGHT * key_count)
        browser.wait_for_text("#map-label", label)


def test_page_follows_progress_an_outage_and_a_deletion(browser, server):
    open_dashboard(browser, server)
    run = server.runs[0]
    server.is_available = False
    browser.wait_for_text("#error-banner", "no majority")
    run["accepted_count"] += 1
    server.is_available = True
    browser.wait_for_text("#detail-message", f"wait for slice {run['accepted_count']},")
    browser.wait_for_text("#run-rows tr", f"{run['accepted_count']}/512")

    server.runs = [{"run_id": "f" * 16, "state": "unavailable", "name": "", "owner": ""}]
    browser.wait_for_text("#summary", "1 unavailable")
    assert browser.count_elements("#run-rows tr") == 1
    server.runs = []
    browser.wait_for_text("#run-count", "0")
    browser.wait_for_text("#detail-name", "Run not found")
    browser.open_page(server.url)
    browser.wait_for_text("#detail-name", "No runs")


def test_fragment_selects_its_run_or_reports_that_it_is_unknown(browser, server):
    open_dashboard(browser, server)
    for run_id, expected_name in ((f"{13:016X}", "basin-13"), ("a/b", "Run not found")):
        browser.get(f"{server.url}#run={run_id}")
        browser.wait_for_text("#detail-name", expected_name)
    assert not browser.get_element("#detail-content").is_displayed()
    assert browser.count_elements("#run-rows [aria-current=true]") == 0


def test_filter_combines_terms_and_matches_a_whole_owner_exactly(browser, server):
    for index, owner in {0: "mira", 1: "amira", 3: "amira"}.items():
        server.runs[index]["owner"] = owner
    server.runs[2]["name"] = "mirage"
    server.runs[5].update(owner="Chen Wei", run_id="abcd" * 4)
    open_dashboard(browser, server)
    for text, expected_names in {
        "mira": ["basin-0"],
        "amira running": ["basin-1"],
        "owner:amira": ["basin-1", "basin-3"],
        "name:mira": ["mirage"],
        "owner:chen": ["basin-5"],
        "owner:wei": ["basin-5"],
        "id:abc": ["basin-5"],
    }.items():
        browser.replace_input("#run-filter", text)
        assert get_run_names(browser) == expected_names


def test_long_names_are_shown_whole_and_sort_by_number(browser, server):
    names = [f"north-atlantic-ssp585-member-{index}" for index in range(40)]
    server.runs = server.runs[:40]
    for index, run in enumerate(server.runs):
        run.update(name=names[index * 7 % 40], priority="normal")
    open_dashboard(browser, server)
    for expected_names in (names, names[::-1]):
        browser.get_element("#run-header .name button").click()
        assert get_run_names(browser) == expected_names
    assert browser.execute_script(
        "return [...document.querySelectorAll('#runs :is(td, .table-viewport)')]"
        ".every((element) => element.scrollWidth <= element.clientWidth)"
    )


def test_card_of_a_complete_run_has_units_scheme_and_fetch_command(browser, server):
    server.runs[13].update(tolerance=0, error_bound=0)
    open_dashboard(browser, server, f"&run={3:016x}")
    expected_facts = {"analyst-3", "100% of 512 slices", "9e-4 K, within tolerance 1e-3 K"}
    assert expected_facts <= set(browser.get_texts("#detail-facts dd"))
    assert "single-sweep, chain solver multirate: it is" in browser.get_text("#detail-scheme")
    browser.get_element("#fetch-copy").click()
    assert browser.execute_script("return `${getSelection()}`").startswith("parareal fetch 0")

    browser.get(f"{server.url}#run={13:016x}")
    browser.wait_for_text("#detail-facts", "0, bitwise equal to serial")
    assert browser.get_element("#error-note").is_displayed()
    assert not browser.get_element("#error-chart").is_displayed()


def test_card_of_an_active_run_names_its_gang_or_the_run_that_blocks_it(browser, server):
    frontier = make_activity(server.runs[0]["accepted_count"])[0]
    server.runs[0].update(activity=[frontier | {"gang_size": 12}], gang_count=3, gang_size=30)
    open_dashboard(browser, server)
    assert "solving on a gang of 12 slots" in browser.get_text("#detail-message")
    assert "3, with 30 slots" in browser.get_texts("#detail-facts dd")
    server.runs[0]["activity"] = [frontier | {"phase": "queued", "blocking_run_id": f"{4:016x}"}]
    browser.wait_for_text("#detail-message", "node-0, behind the urgent run basin-4 of analyst-4")
    server.runs[0]["recomputing_slice_count"] = 3
    first_index = server.runs[0]["accepted_count"] - 3
    browser.wait_for_text("#detail-message", f"Recomputing 3 lost slices, from slice {first_index}")


def test_failing_delivery_has_a_warning_and_its_cause(browser, server):
    delivery = {"deliver_to": "archive/a", "state": "retrying", "error": "<b>no answer"}
    server.runs[0]["delivery"] = delivery | {"slice_count": 2, "size_bytes": 16}
    open_dashboard(browser, server)
    assert "Delivery to the store archive fails (1 run): basin-0" in browser.get_texts(
        "#warnings li"
    )
    assert "retrying: 2 slices in archive/a; <b>no answer" in browser.get_texts("#detail-facts dd")


def test_each_fault_has_a_warning_that_ends_with_it(browser, server):
    healthy_nodes, healthy_runs = server.nodes[8:30], server.runs[:3]
    server.nodes = [node | {"alive": index < 6} for index, node in enumerate(healthy_nodes)]
    server.nodes[0]["disk_full"] = True
    server.nodes[1]["free_disk_bytes"] = 0
    server.nodes[2]["model_faults"] = [{"model": "ocean-heat@1", "message": "signal 9"}]
    server.nodes[2]["bad_links"] = True
    server.nodes[3]["relayed_peers"] = ["node-12"]
    server.runs = [dict(run) for run in healthy_runs]
    server.runs[0]["stall_cause"] = "slice 9 has no result"
    server.runs[1].update(accepted_count=100, last_saved_at_ms=1000 * (time.time() - 600))
    server.runs[2].update(degraded_slice_count=1, retired_holder_count=1)
    open_dashboard(browser, server)
    assert browser.get_texts("#warnings li") == [
        "Down (16 nodes): " + ", ".join(f"node-{index}" for index in range(14, 30)),
        "Disk full or failing (2 nodes): node-8, node-9",
        "Workers fail for ocean-heat@1 (1 node): node-10",
        "Most links broken or slow (1 node): node-10",
        "Broken links (1 node): node-11 to node-12",
        "Stalled: slice 9 has no result (1 run): basin-0",
        "No slice saved for over 8 min (1 run): basin-1",
        "Saved slices have fewer than two copies (1 run): basin-2",
        "The record has holders on retired disks (1 run): basin-2",
    ]
    assert browser.title == "9 warnings · parareal"
    assert "of 3 solve slots" in browser.get_text("#summary")
    assert "unknown" in browser.get_texts("#summary strong")
    assert "ocean-heat@1: signal 9" in browser.get_text("#node-rows")

    server.nodes, server.runs = healthy_nodes, healthy_runs
    browser.wait_for_text("#health", "Healthy")
    browser.wait_for_text("#detail-message", "Later slices wait")


def test_data_sets_and_records_that_await_a_repair_have_warnings(
    browser: Browser, server: SyntheticCluster
) -> None:
    server.nodes, server.runs = server.nodes[8:30], server.runs[:3]
    server.runs[0]["missing_holder_count"] = 2
    data_set = {"name": "forcing", "degraded_blob_count": 3, "unavailable_blob_count": 1}
    server.data_set_list = {"data_sets": [data_set], "degraded_record_count": 2}
    open_dashboard(browser, server)
    assert browser.get_texts("#warnings li") == [
        "The record lacks holders (1 run): basin-0",
        "Parts await further copies (1 data set): forcing",
        "Parts are on no live node (1 data set): forcing",
        "Holders are missing (2 records of data sets or tokens)",
    ]


def test_node_is_found_by_typing_or_by_its_square(browser, server):
    open_dashboard(browser, server)
    browser.replace_input("#node-filter", "node-399")
    assert browser.get_texts("#node-rows :is(.name, .state)") == ["node-399", "down"]
    browser.get_element("#node-grid .draining").click()
    assert browser.get_texts("#node-rows .name") == ["node-7"]


def test_phone_shows_every_column_and_scrolls_to_the_selected_run(browser, server):
    with browser.emulate_viewport(390, 844):
        open_dashboard(browser, server)
        assert browser.execute_script("return document.body.scrollWidth <= innerWidth")
        assert browser.is_in_viewport("#run-rows .finish")
        browser.get_element("#run-rows tr:nth-child(2)").click()
        wait_until(lambda: browser.is_in_viewport("#detail-facts"))
        assert browser.get_text("#detail-name") == "basin-1"
        assert browser.is_in_viewport("#health")
        browser.back()
        browser.wait_for_text("#detail-name", "basin-0")
        wait_until(lambda: browser.is_in_viewport("#run-rows .finish"))


def test_long_history_is_not_polled_and_a_new_run_keeps_the_focus(browser, server):
    server.runs += [server.runs[3] | {"run_id": f"{index:016x}"} for index in range(200, 2200)]
    open_dashboard(browser, server)
    browser.get_element("#run-rows tr").send_keys(Keys.DOWN)
    server.runs.insert(0, server.runs[0] | {"run_id": "f" * 16, "name": "new"})
    browser.wait_for_text("#run-count", "2201")
    assert browser.switch_to.active_element.get_attribute("data-key") == f"{1:016x}"
    assert server.targets.count("/v1/runs") == 1


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
def test_badges_meet_the_wcag_contrast_ratio(browser, server, color_scheme):
    def compute_luminance(color):
        red, green, blue = (((value / 255 + 0.055) / 1.055) ** 2.4 for value in color[:3])
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue

    open_dashboard(browser, server)
    color_pairs = browser.execute_script(
        """
        document.documentElement.style.colorScheme = arguments[0];
        const context = new OffscreenCanvas(1, 1).getContext("2d");
        return [...document.querySelectorAll(".badge")].map((badge) =>
          ["color", "backgroundColor"].map((property) => {
            context.fillStyle = getComputedStyle(badge)[property];
            context.fillRect(0, 0, 1, 1);
            return [...context.getImageData(0, 0, 1, 1).data];
          }));
        """,
        color_scheme,
    )
    luminance_pairs = [sorted(map(compute_luminance, pair)) for pair in color_pairs]
    assert min((high + 0.05) / (low + 0.05) for low, high in luminance_pairs) >= 4.5


def test_safe_to_stop_does_not_outlive_its_drain(browser, server):
    server.reference_count = 0
    open_dashboard(browser, server)
    browser.wait_for_text("[data-key=node-7] .state", "drained")

    # The node is resumed and drained again. The answer stays positive, so only the page's
    # comparison of versions can show the state "draining".
    def is_withdrawn():
        server.nodes[7]["mode_version"] += 2
        return browser.get_text("[data-key=node-7] .state") == "draining"

    wait_until(is_withdrawn)


def test_filter_finds_busy_and_idle_nodes(browser, server):
    server.nodes = [
        node | {"load": load} for node, load in zip(server.nodes[:3], (0, 0.9, 0.1), strict=True)
    ]
    open_dashboard(browser, server)
    for text, expected_names in {"busy": ["node-1"], "idle": ["node-0", "node-2"]}.items():
        browser.replace_input("#node-filter", text)
        assert browser.get_texts("#node-rows .name") == expected_names


def test_banner_links_to_the_surviving_node_without_a_token_in_the_url(browser, server):
    server.nodes = server.nodes[:24]
    with SyntheticCluster(node_count=3, run_count=7) as survivor:
        server.nodes[20]["api_url"] = survivor.url.rstrip("/")
        open_dashboard(browser, server)
        server.is_available = False
        wait_until(lambda: browser.get_texts("#error-banner a") == ["node-20"])
        with browser.open_tab("#error-banner a"):
            browser.wait_for_text("#run-count", "7")
            script = "return performance.getEntriesByType('navigation')[0].name"
            assert browser.execute_script(script) == survivor.url


def test_map_scale_covers_a_seasonal_year(browser, server):
    def compute_warming(boundary_index):
        return 8 * math.sin(2 * math.pi * boundary_index / 64)

    server.runs[3].update(slice_count=64, accepted_count=64)
    server.make_surface = lambda index: make_surface(100 * compute_warming(index))
    open_dashboard(browser, server, f"&run={3:016x}")
    browser.get_element("#map-slider").send_keys(Keys.HOME)
    browser.wait_for_text("#map-label", "start state")
    limits = [float(text.split()[0]) for text in browser.get_texts(".map-scale span")]
    assert limits == pytest.approx([38, 2.1], abs=0.3)
    for key_count, label in ((16, "end of slice 15"), (32, "end of slice 47")):
        browser.get_element("#map-slider").send_keys(Keys.RIGHT * key_count)
        browser.wait_for_text("#map-label", label)
    assert browser.get_texts(".map-scale span") == ["38.0 °C", "2.10 °C"]


@pytest.mark.parametrize(
    ("start_date", "expected_time"),
    [
        ("2021-01-01T03:00:00+09:00", "2020-12-31 18:00"),
        ("2024-02-28 22:00 -0330", "2024-03-01 01:30"),
        ("2021/7", "2021-07-01 00:00"),
    ],
)
def test_map_shows_the_start_date_in_utc(browser, server, start_date, expected_time):
    server.runs[0]["job"] = {"model": {"name": "ocean-heat", "dt_s": 600, "start_date": start_date}}
    open_dashboard(browser, server)
    browser.get_element("#map-slider").send_keys(Keys.HOME)
    browser.wait_for_text("#map-time", expected_time)


def test_queued_and_solved_slices_are_not_shown_as_solving(browser, server):
    queued, solved = make_activity(server.runs[0]["accepted_count"])[:2]
    server.runs[0]["activity"] = [
        queued | {"phase": "queued", "gang_size": 4, "fine_solve_count": 0},
        solved | {"phase": "waiting_for_predecessor"},
    ]
    open_dashboard(browser, server)
    assert browser.get_text("#detail-message").endswith(
        "its gang of 4 slots. Solves in progress: 0; slices solved but not yet accepted: 1."
    )
    for class_name, expected_count in {"solving": 0, "waiting": 2, "solved": 2}.items():
        assert browser.count_elements(f"#sweep-chart .{class_name}") == expected_count


def test_warning_names_only_the_first_runs(browser, server):
    for run in server.runs[:41]:
        run["degraded_slice_count"] = 1
    open_dashboard(browser, server)
    assert browser.count_elements("#warnings a") == 5
    assert browser.get_text("#warnings").endswith(" and 36 more")


def test_finish_is_a_lower_bound_while_a_run_has_no_forecast(browser, server):
    del server.runs[1]["expected_finish_at_ms"]
    open_dashboard(browser, server)
    assert browser.get_texts("#run-summary strong")[1].startswith("after ")


def test_run_behind_a_higher_priority_is_not_overdue(browser, server):
    saved_at_ms = 1000 * (time.time() - 600)
    waiting_run = server.runs[1] | {
        "accepted_count": 100,
        "last_saved_at_ms": saved_at_ms,
        "priority": "normal",
    }
    other_run = server.runs[0] | {"state": "running", "priority": "normal"}
    server.runs = [other_run, waiting_run]
    open_dashboard(browser, server)
    browser.wait_for_text("#warnings", "No slice saved")
    other_run["priority"] = "urgent"
    wait_until(lambda: "No slice saved" not in browser.get_text("#warnings"))
