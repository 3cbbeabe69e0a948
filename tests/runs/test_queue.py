"""The queue of runs, and the pages and filters of a list."""

import signal
from concurrent.futures import ThreadPoolExecutor

import parareal
import pytest
from support.faults import wait_until_caught_up
from support.harness import open_cluster, wait_until
from support.run_records import SHORT_JOB, restart_with_keys
from support.scenarios import SLEEPING_JOB, kill_nodes, submit_to_node

STARTED_LIMIT = 2
LONG_JOB = SLEEPING_JOB | {"slices": 1, "model": {"grid": [6, 4, 1]}}


def list_runs(cluster, query, node_index=0):
    response = cluster.send_request(node_index, "GET", f"/v1/runs?{query}")
    assert response.status == 200, response
    return response.body


def count_states(cluster, query="", node_index=0):
    """Returns None while the node cannot list."""
    response = cluster.send_request(node_index, "GET", f"/v1/runs?brief=1&limit=1{query}")
    return response.body["state_counts"] if response.status == 200 else None


@pytest.fixture(scope="module")
def busy_cluster(tmp_path_factory):
    """Has the runs night-0 to night-7 of one owner, of which the first two never end."""
    with open_cluster(tmp_path_factory.mktemp("cluster"), 3) as cluster:
        restart_with_keys(cluster, max_started_runs=STARTED_LIMIT)
        for index in range(8):
            job = LONG_JOB | {"name": f"night-{index}", "owner": "a & b"}
            submit_to_node(cluster, 0, job, f"night-{index}")
            wait_until(lambda count=index + 1: len(list_runs(cluster, "brief=1")["runs"]) == count)
        yield cluster


def test_status_shows_the_position_in_the_queue(busy_cluster):
    (run,) = list_runs(busy_cluster, "name=night-4")["runs"]
    wait_until(lambda: busy_cluster.get_status(run["run_id"]).get("queue_position") == 3)
    assert "position 3 in the queue" in busy_cluster.run("status", run["run_id"]).stdout
    assert count_states(busy_cluster, "&name=night-*") == {"running": 2, "queued": 6}
    assert busy_cluster.send_request(0, "GET", "/v1/cluster").body["queued_run_count"] == 6


def test_urgent_run_and_another_owners_run_pass_the_queue(busy_cluster):
    urgent_job = SHORT_JOB | {"priority": "urgent", "owner": "a & b"}
    busy_cluster.wait_for_state(submit_to_node(busy_cluster, 1, urgent_job, "urgent"), "complete")
    run_id = submit_to_node(busy_cluster, 2, LONG_JOB | {"owner": "c"}, "other")
    busy_cluster.wait_for_state(run_id, "running")
    busy_cluster.run("cancel", run_id)


def test_pages_from_different_nodes_cover_the_matching_runs(busy_cluster):
    query = "owner=a%20%26%20b&name=night-%5B1-7%5D&order=newest&limit=3"
    pages = [list_runs(busy_cluster, query)]
    while "next_cursor" in pages[-1]:
        cursor = pages[-1]["next_cursor"]
        pages.append(list_runs(busy_cluster, f"{query}&cursor={cursor}", len(pages) % 3))
    names = [[run["name"][-1] for run in page["runs"]] for page in pages]
    assert names == [["7", "6", "5"], ["4", "3", "2"], ["1"]]
    assert {page["run_count"] for page in pages} == {7}
    run = pages[0]["runs"][0]
    (brief_run,) = list_runs(busy_cluster, f"brief=1&id_prefix={run['run_id'][:9].upper()}")["runs"]
    assert "accepted_count" not in brief_run
    assert all(brief_run[key] == run[key] for key in ("name", "state", "submitted_at_ms"))
    assert list_runs(busy_cluster, "name=night")["runs"] == []
    assert len(list_runs(busy_cluster, "state=running,failed&name=night-*")["runs"]) == 2


def test_python_client_filters_and_follows_the_pages(busy_cluster, monkeypatch):
    monkeypatch.setattr(parareal.client, "_PAGE_SIZE", 2)
    client = parareal.Client(busy_cluster.config_path)
    runs = client.list_runs(name="night-*", owner="a & b", state=["queued", "failed"], limit=5)
    assert [run.name for run in runs] == [f"night-{index}" for index in range(2, 7)]
    wait_until(lambda: client.list_runs(name="night-3")[0].queue_position == 2)


@pytest.mark.parametrize(
    "query", ["state=done", "state=", "name=", "id_prefix=xyz", "limit=0", "cursor=1", "order=up"]
)
def test_invalid_list_parameter_is_named(busy_cluster, query):
    response = busy_cluster.send_request(0, "GET", f"/v1/runs?{query}")
    assert response.status == 400
    assert query.partition("=")[0] in response.body["error"]["message"]


def test_demand_counts_the_whole_queue(start_cluster):
    cluster = start_cluster(2, "--solve-slots", 0)
    restart_with_keys(cluster, max_started_runs=STARTED_LIMIT)
    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(lambda index: submit_to_node(cluster, 0, LONG_JOB, str(index)), range(80))
        )
    expected = {"active_run_count": 80, "queued_run_count": 78, "demand_slots": 80}
    wait_until(lambda: expected.items() <= cluster.read_json("cluster", "demand").items())


def test_queued_runs_survive_a_power_cut_and_complete_without_a_paused_node(start_cluster):
    cluster = start_cluster(5)
    restart_with_keys(cluster, max_started_runs=STARTED_LIMIT)
    blocking_ids = [submit_to_node(cluster, 0, LONG_JOB, f"long-{index}") for index in range(2)]
    for node_index in range(5):
        wait_until(lambda index=node_index: count_states(cluster, "", index) == {"running": 2})
    with ThreadPoolExecutor(5) as executor:
        run_ids = list(
            executor.map(
                lambda index: submit_to_node(cluster, index % 5, SHORT_JOB, f"short-{index}"),
                range(20),
            )
        )
    kill_nodes(cluster, *range(5))
    cluster.start_nodes()
    wait_until(lambda: count_states(cluster) == {"running": 2, "queued": 20})
    for run_id in blocking_ids:
        cluster.run("cancel", run_id)
    cluster.signal_node(4, signal.SIGSTOP)
    wait_until(lambda: count_states(cluster) == {"cancelled": 2, "complete": 20}, timeout_s=180)
    cluster.signal_node(4, signal.SIGCONT)
    cluster.run("verify", run_ids[-1], "--serial")


@pytest.mark.parametrize("paused_count", [0, 2])
def test_concurrent_submissions_to_one_node_fill_the_limit_exactly(start_cluster, paused_count):
    max_active_count, early_count = 16, 8
    cluster = start_cluster(5)
    restart_with_keys(cluster, max_started_runs=STARTED_LIMIT, max_active_runs=max_active_count)
    wait_until_caught_up(cluster)
    run_ids = [submit_to_node(cluster, 4, LONG_JOB, f"early-{n}") for n in range(early_count)]
    for index in range(paused_count):
        cluster.signal_node(index, signal.SIGSTOP)

    def post_until_answered(request_id):
        def post_job():
            status = cluster.post_job(LONG_JOB, request_id, node_index=4).status
            return status != 503 and status

        return wait_until(post_job)

    with ThreadPoolExecutor(32) as executor:
        statuses = list(executor.map(post_until_answered, [f"late-{n}" for n in range(32)]))
    assert set(statuses) == {200, 429}
    # A submission in progress may count twice, so a refusal can leave room.
    while statuses[-1] != 429 or len(statuses) == 32:
        statuses.append(post_until_answered(f"last-{len(statuses)}"))
    assert early_count + statuses.count(200) == max_active_count
    assert post_until_answered("early-0") == 200
    cluster.make_client(4).run("cancel", run_ids[0])
    wait_until(lambda: post_until_answered("next") == 200)
