"""The ports of local clusters, beside other clusters and other programs."""

import contextlib
import json
import socket

import pytest
from support.harness import start_daemon, wait_until


def read_ports(cluster):
    return json.loads((cluster.directory / "cluster.json").read_text())["nodes"]


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def test_stopped_clusters_keep_their_ports(client, tmp_path):
    # Choices from 22,768 ports that ignored each other would overlap in 99.9% of the runs.
    ports = []
    for index in range(20):
        directory = tmp_path / str(index)
        directory.mkdir()
        (directory / "node-0").touch()  # `cluster up` fails after it has chosen the ports.
        with client.start("cluster", "up", "--directory", directory, "--nodes", 200) as process:
            assert "node-0" in process.communicate()[1]
        nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
        ports += [node[key] for node in nodes for key in ("port", "api_port")]
    for path in tmp_path.glob("*/cluster.json"):
        path.unlink()
    assert len(set(ports)) == 8000


@pytest.mark.parametrize("node_indexes", [[1], [0, 1, 2]], ids=["one node", "all nodes"])
def test_nodes_leave_ports_that_another_program_has_taken(start_cluster, make_job, node_indexes):
    cluster = start_cluster(3)
    run_id = cluster.complete_run(make_job())
    config_path = cluster.directory / "node-1/node.toml"
    config_path.write_text(f"{config_path.read_text()}\n# An operator's comment\n")
    old_ports = read_ports(cluster)
    with contextlib.ExitStack() as stack:
        for index in node_indexes:
            cluster.kill_node(index)
            for port in (old_ports[index]["port"], old_ports[index]["api_port"]):
                wait_until(lambda port=port: not is_listening(port))
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
        cluster.start_nodes()
        assert [i for i in range(3) if read_ports(cluster)[i] != old_ports[i]] == node_indexes
        assert "An operator's comment" in config_path.read_text()
        assert cluster.make_client(1).read_json("verify", run_id)["verified"]
        run_id = cluster.complete_run(make_job(splitting=True))
        assert cluster.read_json("verify", run_id, "--serial")["verified"]


def test_node_that_was_started_by_hand_keeps_its_ports(start_cluster):
    cluster = start_cluster(2)
    ports = read_ports(cluster)
    cluster.stop_nodes()
    with start_daemon(cluster.nodes[1]["config"]):
        wait_until(lambda: is_listening(ports[1]["api_port"]))
        cluster.start_nodes()
        assert read_ports(cluster) == ports


def test_port_is_replaced_although_the_other_seeds_were_removed(start_cluster, make_job):
    cluster = start_cluster(2)
    cluster.start_nodes("--nodes", 4)
    run_id = cluster.complete_run(make_job())
    cluster.run("cluster", "drain", "node-0")
    cluster.run("cluster", "remove", "node-0")
    cluster.stop_nodes()
    with socket.create_server(("127.0.0.1", read_ports(cluster)[1]["port"])):
        cluster.run("cluster", "up", "--directory", cluster.directory)
    cluster.run("wait", run_id)
