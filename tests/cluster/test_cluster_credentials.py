"""cluster init, and the rotation of its credentials as docs/operations.md describes it."""

import contextlib
import os
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

import pytest
from support.harness import (
    BINARY_DIRECTORY,
    REPOSITORY,
    Client,
    format_toml,
    start_daemon,
    wait_until,
)
from support.network import reserve_port

HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


class HostCluster(Client):
    """The nodes that `cluster init` configures, each on a loopback address of its own."""

    def __init__(self, directory, stack):
        options = ["--port", reserve_port(stack), "--api-port", reserve_port(stack)]
        options += ["--directory", directory, "--data-directory", "data", "--listen-on-host"]
        document = Client().read_json("cluster", "init", *HOSTS, *options)
        Client().run("cluster", "create", "--directory", directory)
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


def test_each_documented_rotation_replaces_every_secret(client, tmp_path):
    runbook = (REPOSITORY / "docs/operations.md").read_text()
    procedure = re.search(r"## Rotating credentials.*?```sh\n(.*?)```", runbook, re.DOTALL)[1]
    mocks = 'hosts="a b c"; curl() { :; }; ssh() { [[ $* != *-x ]] || tar -x; }\n'
    environment = os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"}
    client.run("cluster", "init", "a", "b", "c", "--directory", tmp_path / "cluster")
    names = ("cluster.crt", "cluster.key", "token")
    secrets = {(tmp_path / "cluster" / name).read_text() for name in names}
    for _ in range(2):
        command = ["bash", "-ec", mocks + procedure]
        subprocess.run(command, cwd=tmp_path, env=environment, check=True)
        for name in names:
            deployed_secret = (tmp_path / name).read_text()
            assert deployed_secret not in secrets
            assert deployed_secret == (tmp_path / "cluster/hosts/a" / name).read_text()
            secrets.add(deployed_secret)


def test_repeated_init_keeps_edited_configuration_and_reports_it(client, tmp_path):
    assert not client.run("cluster", "init", *HOSTS, "--directory", tmp_path).stderr
    path = tmp_path / "hosts" / HOSTS[0] / "parareald.toml"
    edited_text = re.sub("failure_domain = .*", 'failure_domain = "rack-1"', path.read_text())
    path.write_text(edited_text)
    process = client.run("cluster", "init", *HOSTS, "added", "--directory", tmp_path)
    expected_config = tomllib.loads(edited_text)
    expected_config["seed_addresses"].append("added:7400")
    assert tomllib.loads(path.read_text()) == expected_config
    assert (tmp_path / "hosts/added/parareald.toml").exists()
    assert 'kept failure_domain="rack-1"' in process.stderr
    assert "kept the existing certificate, key and token" in process.stderr


@pytest.mark.parametrize(
    "seed_line",
    ['seed_addresses = ["a:7400"]', "seed_addresses = [\n  'a:7400',  # [first]\n]", "# No seeds."],
)
def test_repeated_init_keeps_comments_and_file_mode(client, tmp_path, seed_line):
    client.run("cluster", "init", "a", "--directory", tmp_path)
    path = tmp_path / "hosts/a/parareald.toml"
    text = "# Rack [1].\n" + re.sub("seed_addresses = .*", seed_line, path.read_text())
    path.write_text(text)
    path.chmod(0o660)
    client.run("cluster", "init", "a", "b", "c", "--directory", tmp_path)
    seeds = {"seed_addresses": ["a:7400", "b:7400", "c:7400"]}
    assert tomllib.loads(path.read_text()) == tomllib.loads(text) | seeds
    assert re.findall("#.*", path.read_text()) == re.findall("#.*", text)
    assert path.stat().st_mode & 0o777 == 0o660


@pytest.mark.parametrize(
    "authority", ["192.0.2.1", "127.0.0.1@192.0.2.1", "3221225985", "[::ffff:192.0.2.1]"]
)
def test_client_refuses_plain_http_to_another_host(authority, tmp_path):
    """A network namespace without any interface keeps a faulty client from sending anything."""
    prefix = ["unshare", "--map-root-user", "--net"]
    if subprocess.run([*prefix, "true"], check=False).returncode != 0:
        pytest.skip("creating a network namespace is not permitted")
    Client().run("cluster", "init", "a", "--directory", tmp_path)
    path = tmp_path / "client.toml"
    path.write_text(path.read_text().replace("https://a", f"http://{authority}"))
    command = [*prefix, BINARY_DIRECTORY / "parareal", "list", "--config", path]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode == 2
    assert "would send the token unencrypted" in process.stderr
