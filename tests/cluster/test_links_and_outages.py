"""Real nodes with bad links, and nodes that stop and return with their disks."""

import contextlib
import json
import signal
import time

import pytest
from execution_benchmark.link_proxies import LINK_DEFECTS, LinkProxies, make_link_rates
from support.harness import SLOW_JOB, wait_until

HEARTBEAT_INTERVAL_S = 0.25
HEARTBEAT_OPTIONS = ("--heartbeat-interval-ms", int(1000 * HEARTBEAT_INTERVAL_S))


def list_excluded_names(client):
    nodes = client.read_json("cluster", "status")["nodes"]
    return [node["name"] for node in nodes if node["bad_links"] or not node["alive"]]


def interrupt_nodes(cluster, killed_indexes, paused_indexes):
    """Stops the nodes for longer than the repair delay of 14 intervals, and brings them back."""
    client = cluster.make_client(0)
    try:
        for index in paused_indexes:
            cluster.signal_node(index, signal.SIGSTOP)
        for index in killed_indexes:
            cluster.kill_node(index)
        stopped_count = len(killed_indexes) + len(paused_indexes)
        wait_until(lambda: len(list_excluded_names(client)) == stopped_count)
        time.sleep(16 * HEARTBEAT_INTERVAL_S)
    finally:
        for index in paused_indexes:
            cluster.signal_node(index, signal.SIGCONT)
    cluster.start_nodes()
    wait_until(lambda: not list_excluded_names(client))


@pytest.mark.parametrize("defect", LINK_DEFECTS)
def test_node_with_bad_links_gets_no_work_until_they_are_repaired(start_cluster, make_job, defect):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    cluster.stop_nodes()
    with contextlib.closing(LinkProxies(cluster.directory, 5)) as proxies:
        proxies.node_pids = [node["pid"] for node in cluster.start_nodes()["nodes"]]
        client = cluster.make_client(0)
        running_id = client.submit(make_job(**SLOW_JOB | {"steps": 300, "slices": 30}))
        proxies.rates_bytes_s.update(make_link_rates(defect, node_index=4, node_count=5))
        clients = [cluster.make_client(index) for index in range(4)]
        wait_until(lambda: list(map(list_excluded_names, clients)) == 4 * [["node-4"]])
        client.run("wait", running_id)
        events = client.get_accepted_events(client.submit(make_job()))
        assert sum("node-4" in event["holders"] for event in events) == 0
        proxies.rates_bytes_s.clear()
        wait_until(lambda: not list_excluded_names(client))


def test_no_link_is_blamed_for_a_killed_or_paused_node(start_cluster, make_job):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    run_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(run_id, 5)
    interrupt_nodes(cluster, killed_indexes=[3], paused_indexes=[4])
    cluster.wait_for_slices(run_id, cluster.read_json("status", run_id)["accepted_count"] + 30)
    nodes = cluster.read_json("cluster", "status")["nodes"]
    assert [node for node in nodes if node["bad_links"] or "relayed_peers" in node] == []
    logs = [(cluster.directory / node["name"] / "node.log").read_text() for node in nodes]
    assert sum(log.count("using relay") for log in logs) == 0


@pytest.mark.parametrize("is_pause", [True, False])
def test_outage_of_most_nodes_recomputes_nothing(start_cluster, make_job, tmp_path, is_pause):
    cluster = start_cluster(6, *HEARTBEAT_OPTIONS)
    run_id = cluster.complete_run(make_job())
    outage_start_us = 1e6 * time.time()
    indexes = [2, 3, 4, 5]
    interrupt_nodes(cluster, [] if is_pause else indexes, indexes if is_pause else [])
    wait_until(lambda: cluster.read_json("status", run_id)["degraded_slice_count"] == 0)
    cluster.run("verify", run_id)
    cluster.run("trace", "--output", tmp_path / "trace.json")
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    start_times_us = [event["ts"] for event in events if event["ph"] == "X"]
    assert start_times_us
    assert sum(start_us > outage_start_us for start_us in start_times_us) == 0
