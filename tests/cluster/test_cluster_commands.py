"""cluster up, down, status, drain, resume and remove."""

import shutil
import signal
from pathlib import Path

from support.harness import is_process_running, parametrize_splitting, wait_until


def get_modes(client):
    return {node["name"]: node["mode"] for node in client.read_json("cluster", "status")["nodes"]}


def test_up_returns_when_every_node_sees_all_others(start_cluster):
    cluster = start_cluster(6)
    for index in range(6):
        members = cluster.make_client(index).read_json("cluster", "status")["nodes"]
        assert [member["alive"] for member in members] == [True] * 6
        assert len({member["failure_domain"] for member in members}) == 6


def test_up_restarts_only_nodes_that_are_down_on_same_ports(start_cluster, make_job):
    cluster = start_cluster(4)
    run_id = cluster.complete_run(make_job())
    before = cluster.nodes
    cluster.kill_node(0)
    cluster.kill_node(2)
    shutil.rmtree(before[0]["data_directory"])
    after = cluster.start_nodes()["nodes"]
    assert [node["api_url"] for node in after] == [node["api_url"] for node in before]
    is_same_process = [old["pid"] == new["pid"] for old, new in zip(before, after, strict=True)]
    assert is_same_process == [False, True, False, True]
    assert cluster.make_client(0).read_json("verify", run_id)["verified"]


def test_down_stops_processes_and_keeps_results(start_cluster, make_job):
    cluster = start_cluster(3)
    run_id = cluster.complete_run(make_job())
    cluster.stop_nodes()
    assert not any(is_process_running(node["pid"]) for node in cluster.nodes)
    cluster.run("status", run_id, exit_code=3)
    cluster.start_nodes()
    assert cluster.read_json("verify", run_id)["verified"]


def test_up_adds_nodes_and_refuses_to_drop_any(start_cluster):
    cluster = start_cluster(2)
    cluster.start_nodes("--nodes", 4)
    assert len(get_modes(cluster)) == 4
    cluster.run("cluster", "up", "--directory", cluster.directory, "--nodes", 3, exit_code=2)


def test_up_names_node_that_cannot_start(start_cluster):
    cluster = start_cluster(3)
    cluster.kill_node(1)
    with open(cluster.nodes[1]["config"], "a") as config:
        config.write("solve_slot = 2\n")
    process = cluster.run("cluster", "up", "--directory", cluster.directory, exit_code=3)
    assert "node-1" in process.stderr
    assert "solve_slot" in process.stderr


def test_down_refuses_directory_without_cluster(client, tmp_path):
    client.run("cluster", "down", "--directory", tmp_path, exit_code=2)


def test_one_failure_domain_refuses_submissions(start_cluster, make_job):
    process = start_cluster(1).run("submit", make_job(), exit_code=2)
    assert "failure domain" in process.stderr


@parametrize_splitting
def test_drained_node_holds_nothing_and_can_be_removed(start_cluster, make_job):
    cluster = start_cluster(6)
    run_id = cluster.complete_run(make_job())
    cluster.run("cluster", "drain", "node-1", "--no-wait")
    cluster.run("cluster", "resume", "node-1")
    assert cluster.read_json("cluster", "drain", "node-1", "--stall-timeout", 60)["drained"]
    for event in cluster.get_accepted_events(run_id):
        assert len(set(event["holders"]) - {"node-1"}) >= 2

    cluster.kill_node(1)
    cluster.run("cluster", "remove", "node-1")
    wait_until(lambda: get_modes(cluster)["node-1"] == "removed")
    cluster.start_nodes()
    wait_until(
        lambda: not cluster.nodes[1]["pid"] or not is_process_running(cluster.nodes[1]["pid"])
    )
    cluster.stop_nodes()
    cluster.start_nodes()
    assert cluster.read_json("verify", run_id)["verified"]
    cluster.run("cluster", "drain", "absent-node", exit_code=2)


def test_drain_refuses_the_node_that_the_majority_needs(start_cluster, make_job):
    cluster = start_cluster(6)
    cluster.complete_run(make_job())
    for index in (5, 4):
        assert "safe to stop" in cluster.run("cluster", "drain", f"node-{index}").stdout
    cluster.kill_node(5)  # node-4 still runs, but may stop at any time.
    assert "no majority" in cluster.run("cluster", "drain", "node-3", exit_code=2).stderr

    cluster.kill_node(4)
    cluster.run("cluster", "remove", "node-5")
    cluster.run("cluster", "drain", "node-3")
    cluster.kill_node(3)
    cluster.complete_run(make_job())
    assert [run["state"] for run in cluster.read_json("list")["runs"]] == ["complete"] * 2


def test_paused_node_is_not_reported_as_ready(start_cluster):
    cluster = start_cluster(3)
    cluster.signal_node(2, signal.SIGSTOP)
    wait_until(lambda: "(stopped)" in Path(f"/proc/{cluster.nodes[2]['pid']}/status").read_text())
    assert [node["ready"] for node in cluster.start_nodes()["nodes"]] == [True, True, False]
    assert (
        "2 of 3 nodes are ready"
        in cluster.run("cluster", "up", "--directory", cluster.directory).stdout
    )


def test_removed_nodes_are_not_reported_as_ready(start_cluster):
    cluster = start_cluster(5)
    cluster.run("cluster", "remove", "node-3", "node-4")
    cluster.stop_nodes()
    assert [node["ready"] for node in cluster.start_nodes()["nodes"]] == 3 * [True] + 2 * [False]


def test_up_completes_an_interrupted_founding(start_cluster):
    cluster = start_cluster(3)
    cluster.stop_nodes()
    for index in range(3):
        shutil.rmtree(cluster.get_data_directory(index))
    cluster.configure_node(0, cluster_id="0123456789abcdef")
    cluster.start_nodes()
    cluster_ids = {cluster.read_node_config(index)["cluster_id"] for index in range(3)}
    assert cluster_ids == {cluster.read_json("cluster", "status")["cluster_id"]}


def test_refused_up_of_a_copy_adds_no_node(start_cluster, tmp_path):
    cluster = start_cluster(2)
    directory = tmp_path / "copy"
    shutil.copytree(
        cluster.directory, directory, ignore=shutil.ignore_patterns("data", "*.pid", "*.members*")
    )
    process = cluster.run("cluster", "up", "--directory", directory, "--nodes", 3, exit_code=2)
    assert "copies of one cluster" in process.stderr
    assert not (directory / "node-2").exists()
