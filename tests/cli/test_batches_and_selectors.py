"""Batches, selectors, retries and failover of the clients."""

import hashlib
import re
import socket
import subprocess

import parareal
import pytest
from support.compute_nodes import list_members, start_compute_nodes
from support.harness import BINARY_DIRECTORY, Client, format_toml, wait_until
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, TINY_JOB, start_command


@pytest.fixture
def job_keys():
    return TINY_JOB


@pytest.mark.parametrize(
    "keys", [{"deliver_to": "archve"}, {"cpu_class": "0123456789abcdef"}, {"memory_gib": 60000}]
)
def test_batch_with_a_job_that_fits_no_node_creates_no_run(cluster, make_job, keys):
    job_paths = [make_job(name="unfit-batch"), make_job(name="unfit-batch", **keys)]
    for command in ("submit", "plan"):
        message = cluster.run(command, *job_paths, exit_code=2).stderr
        assert all(key in message for key in keys)
    assert not cluster.read_json("list", "--name", "unfit-batch")["runs"]


def test_submission_whose_output_fails_prints_its_request_id(cluster, make_job, tmp_path):
    script = ["sh", "-c", 'exec "$@" > /dev/full', "sh", BINARY_DIRECTORY / "parareal"]
    arguments = ["submit", make_job(), "--config", cluster.config_path]
    process = subprocess.run([*script, *arguments], capture_output=True, text=True, check=False)
    assert process.returncode == 2
    (request_id,) = re.findall("--request-id (.*)", process.stderr)
    run_id = hashlib.sha256(request_id.encode()).hexdigest()[:16]
    cluster.run("wait", run_id)


def test_submission_can_be_repeated_after_its_node_has_left(start_cluster, make_job):
    cluster = start_cluster(3, "--solve-slots", 1, *HEARTBEAT_OPTIONS)
    (node,) = start_compute_nodes(cluster, 1, slot_count=4)
    job_path = make_job(slots_per_solve=4, splitting=True)
    arguments = ["submit", job_path, "--request-id", "night"]
    run_id = wait_until(lambda: cluster.run(*arguments, exit_code=None).stdout.strip())
    cluster.run("wait", run_id)
    node.process.terminate()
    node.process.wait(60)
    client = cluster.make_client(0)
    wait_until(lambda: node.name not in list_members(client))
    process = client.run(*arguments, exit_code=None)
    assert process.stdout.split() == [run_id], process.stderr


def test_further_retry_requeues_the_continuation(start_cluster, make_job):
    cluster = start_cluster(3)
    run_id = cluster.submit(make_job(**SLEEPING_JOB))
    cluster.submit(make_job(name="second", continue_from=run_id))
    cluster.run("cancel", run_id)
    cluster.run("delete", cluster.read_json("retry", run_id)["run_id"])

    def list_states():
        return [run["state"] for run in cluster.read_json("list", "--name", "second")["runs"]]

    wait_until(lambda: list_states() == ["failed", "failed"])
    (continuation,) = cluster.read_json("retry", run_id, "--request-id", "again")["continuations"]
    state = cluster.read_json("status", continuation["run_id"])["state"]
    assert state == "queued", state


def test_client_fails_over_from_a_host_of_another_cluster(tmp_path, start_cluster):
    own_cluster, other_cluster = start_cluster(1), start_cluster(1)
    api_urls = []
    for cluster in (own_cluster, other_cluster):
        cluster.stop_nodes()
        api_urls.append(cluster.nodes[0]["api_url"].replace("http:", "https:"))
        cluster.configure_node(0, api_url=api_urls[-1])
        cluster.start_node(0)
    own_url, other_url = api_urls

    def make_client(*urls):
        config = {
            "api_urls": urls,
            "token_file": str(own_cluster.directory / "token"),
            "certificate_file": str(own_cluster.directory / "cluster.crt"),
        }
        (tmp_path / "client.toml").write_text(format_toml(config))
        return Client(tmp_path / "client.toml")

    wait_until(lambda: make_client(own_url).run("list", exit_code=None).returncode == 0)
    wait_until(lambda: make_client(other_url).run("list", exit_code=None).returncode != 3)
    client = make_client(own_url, other_url)
    for _ in range(30):  # The client tries its nodes in a random order.
        process = client.run("list", exit_code=None)
        assert process.returncode == 0, process.stderr


def test_prefix_of_a_deleted_run_does_not_stop_cancel(cluster, make_job):
    deleted_id, run_id = (cluster.submit(make_job(**SLEEPING_JOB)) for _ in range(2))
    cluster.run("delete", deleted_id)
    process = cluster.run("cancel", deleted_id[:8], run_id[:8], exit_code=None)
    state = cluster.get_status(run_id)["state"]
    cluster.run("delete", run_id)
    assert state == "cancelled", process.stderr


def test_deleted_run_does_not_stop_wait(cluster, make_job):
    deleted_id, run_id = (cluster.submit(make_job(**SLEEPING_JOB)) for _ in range(2))
    cluster.run("delete", deleted_id)
    with start_command(cluster, "wait", deleted_id, deleted_id[:8], run_id) as process:
        assert deleted_id[:8] in process.stderr.readline()
        cluster.run("cancel", run_id)
        stdout, stderr = process.communicate(timeout=60)
    assert process.returncode == 2 and run_id in stdout and "was deleted" in stderr


def test_clients_fail_over_from_a_port_of_another_cluster(cluster, start_cluster, tmp_path):
    other_url = start_cluster(1).nodes[0]["api_url"]
    config_path = tmp_path / "client.toml"

    def write_config(*urls):
        config = {"api_urls": urls, "token_file": str(cluster.directory / "token")}
        config_path.write_text(format_toml(config))

    write_config(other_url, cluster.nodes[0]["api_url"])
    for _ in range(12):  # Each client tries its nodes in a random order.
        Client(config_path).run("list", "--name", "absent")
        parareal.Client(config_path).list_runs(name="absent")
    write_config(other_url)
    assert "token" in Client(config_path).run("list", exit_code=2).stderr
    with pytest.raises(parareal.RefusedError, match="token"):
        parareal.Client(config_path).list_runs()


def test_command_ends_soon_if_no_node_accepts_a_connection(tmp_path):
    (tmp_path / "token").write_text("0" * 64)
    # Linux drops the further handshakes of a listener whose queue is full.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        config = {
            "api_urls": [f"http://127.0.0.1:{listener.getsockname()[1]}"],
            "token_file": "token",
        }
        (tmp_path / "client.toml").write_text(format_toml(config))
        process = Client(tmp_path / "client.toml").run("list", "--retry-timeout", 60, exit_code=3)
    assert int(re.search(r"unreachable after (\d+) s", process.stderr)[1]) < 60
