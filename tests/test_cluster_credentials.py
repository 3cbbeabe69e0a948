"""cluster init, and the rotation of its credentials as docs/operations.md describes it."""

import contextlib
import shutil
import socket
from pathlib import Path

import pytest
from harness import Client, format_toml, start_daemon, wait_until

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


def reserve_port(stack):
    """Listens on 127.0.0.1, which is not in HOSTS, so the kernel assigns the port only once."""
    return stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]


class HostCluster(Client):
    """The nodes that `cluster init` configures, each on a loopback address of its own."""

    def __init__(self, directory, stack):
        options = ["--port", reserve_port(stack), "--api-port", reserve_port(stack)]
        options += ["--directory", directory, "--data-directory", "data", "--listen-on-host"]
        document = Client().read_json("cluster", "init", *HOSTS, *options)
        super().__init__(document["client_config"])
        self.directory = directory
        self.nodes = document["nodes"]
        self.node_stacks = [stack.enter_context(contextlib.ExitStack()) for _ in HOSTS]
        for node_index in range(len(HOSTS)):
            self.restart_node(node_index)
        self.wait_until_connected(0)

    def restart_node(self, node_index):
        self.node_stacks[node_index].close()
        self.node_stacks[node_index].enter_context(start_daemon(self.nodes[node_index]["config"]))

    def make_client(self, node_index, **keys):
        path = self.directory / "one-node.toml"
        api_urls = [self.nodes[node_index]["api_url"]]
        path.write_text(format_toml({"api_urls": api_urls, "token_file": "token"} | keys))
        return Client(path)

    def wait_until_connected(self, node_index):
        """A node that has just started lists runs only after it has reached its peers."""
        client = self.make_client(node_index, certificate_file="cluster.crt")
        wait_until(lambda: client.start("cluster", "status").communicate()[0].count("alive") == 3)
        client.run("list")

    def deploy_credentials(self):
        """Copies the credentials to one host after the other, and restarts its node."""
        for node_index, node in enumerate(self.nodes):
            for name in ("cluster.crt", "cluster.key", "token"):
                shutil.copy(self.directory / name, Path(node["config"]).parent)
            self.restart_node(node_index)
            self.wait_until_connected(node_index)


@pytest.fixture
def hosts(tmp_path):
    with contextlib.ExitStack() as stack:
        yield HostCluster(tmp_path / "cluster", stack)


def test_init_configures_hosts_that_run_job_over_https(hosts, client, make_job, tmp_path):
    assert all(node["api_url"].startswith("https://") for node in hosts.nodes)
    assert hosts.read_json("verify", hosts.complete_run(make_job()))["verified"]

    assert "certificate" in hosts.make_client(0).run("list", exit_code=2).stderr
    client.run("cluster", "init", *HOSTS, "--directory", tmp_path / "other")
    shutil.copy(tmp_path / "other/cluster.crt", hosts.directory)
    assert "certificate" in hosts.run("list", exit_code=2).stderr


def test_init_refuses_invalid_host(client, tmp_path):
    process = client.run("cluster", "init", "a", "../b", "--directory", tmp_path, exit_code=2)
    assert "../b" in process.stderr
    assert not list(tmp_path.iterdir())


def test_nodes_stay_connected_during_rolling_rotation(hosts, client, make_job, tmp_path):
    run_id = hosts.submit(make_job(cost={"step_cost_us": 2000, "mode": "sleep"}))
    client.run("cluster", "init", *HOSTS, "--directory", tmp_path / "new")
    certificate_path = hosts.directory / "cluster.crt"
    old_certificate = certificate_path.read_text()
    new_certificate = (tmp_path / "new/cluster.crt").read_text()

    certificate_path.write_text(old_certificate + new_certificate)
    hosts.deploy_credentials()
    certificate_path.write_text(new_certificate + old_certificate)
    shutil.copy(tmp_path / "new/cluster.key", hosts.directory)
    hosts.deploy_credentials()
    certificate_path.write_text(new_certificate)
    shutil.copy(tmp_path / "new/token", hosts.directory)
    hosts.deploy_credentials()

    hosts.run("wait", run_id)
    assert hosts.read_json("verify", run_id, "--serial")["verified"]
    certificate_path.write_text(old_certificate)
    assert "certificate" in hosts.run("list", exit_code=2).stderr
