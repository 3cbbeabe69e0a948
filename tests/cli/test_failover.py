"""The client while nodes fail or answer wrongly."""

import contextlib
import http.server
import json
import shutil
import signal
import threading
import urllib.request
from pathlib import Path

import pytest
from support.harness import (
    TIMEOUT_S,
    Client,
    compute_digests,
    format_toml,
    parametrize_splitting,
    start_daemon,
    wait_until,
)

STEADY_JOB = {"slices": 40, "cost": {"step_cost_us": 1500, "mode": "sleep"}}


@pytest.fixture
def start_proxy(cluster, tmp_path):
    """start_proxy(alter) returns a client whose responses pass through alter(path, body)."""
    node_url = cluster.nodes[0]["api_url"]

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            request = urllib.request.Request(node_url + self.path, headers=dict(self.headers))
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(request) as response:
                body = response.read()
            if "/slices" in self.path:  # The client must not bypass the proxy.
                for node in cluster.nodes:
                    body = body.replace(node["api_url"].encode(), proxy_url.encode())
            body = self.server.alter(self.path, body)
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def start(alter):
        server.alter = alter
        config = {"api_urls": [proxy_url], "token_file": str(cluster.directory / "token")}
        (tmp_path / "proxy.toml").write_text(format_toml(config))
        return Client(tmp_path / "proxy.toml", {"PARAREAL_RETRY_TIMEOUT": 1})

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        proxy_url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield start
        server.shutdown()


@pytest.mark.parametrize("corrupt", [lambda body: body[::-1], lambda body: body[:-8]])
def test_corrupt_download_is_never_written(cluster, start_proxy, make_job, tmp_path, corrupt):
    run_id = cluster.complete_run(make_job())
    digest = cluster.get_accepted_events(run_id)[9]["sha256"]
    client = start_proxy(lambda path, body: corrupt(body) if digest in path else body)
    (tmp_path / "out").mkdir()
    destinations = ["--raw", tmp_path / "out" / "raw", "--output", tmp_path / "out" / "a.nc"]
    assert digest in client.run("fetch", run_id, *destinations, exit_code=1).stderr
    assert not list((tmp_path / "out").iterdir())


def test_verify_detects_understated_bound(cluster, start_proxy, make_job):
    def understate_bound(path, body):
        if "/slices" not in path:
            return body
        document = json.loads(body)
        document["slices"][9]["error_bound"] /= 2
        return json.dumps(document).encode()

    run_id = cluster.complete_run(make_job())
    report = start_proxy(understate_bound).read_json("verify", run_id, exit_code=1)
    assert not report["verified"]
    assert "9" in report["error"]["message"]


def test_wrong_token_is_refused(cluster, tmp_path):
    (tmp_path / "token").write_text("0" * 64)
    config = {"api_urls": [cluster.nodes[0]["api_url"]], "token_file": "token"}
    (tmp_path / "client.toml").write_text(format_toml(config))
    assert "token" in Client(tmp_path / "client.toml").run("list", exit_code=2).stderr


def test_commands_pass_over_paused_and_dead_nodes(start_cluster, make_job, tmp_path):
    cluster = start_cluster(7)
    run_id = cluster.complete_run(make_job())
    expected = [event["sha256"] for event in cluster.get_accepted_events(run_id)]
    cluster.signal_node(0, signal.SIGSTOP)
    cluster.kill_node(1)
    client = cluster.make_client(0, 1, 2)
    client.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert compute_digests(tmp_path / "raw") == expected
    cluster.make_client(0).run("list", "--retry-timeout", 1, exit_code=3)
    cluster.make_client(1).run("submit", make_job(), exit_code=3)


def test_zero_retry_timeout_passes_over_a_dead_node(start_cluster):
    cluster = start_cluster(3)
    cluster.kill_node(0)
    for _ in range(20):  # The order of the nodes is random.
        cluster.make_client(0, 1).run("cluster", "status", "--retry-timeout", 0)
    cluster.make_client(0).run("cluster", "status", "--retry-timeout", 0, exit_code=3)


def test_run_without_majority_is_unreachable_not_unknown(start_cluster, make_job):
    cluster = start_cluster(3)
    run_id = cluster.complete_run(make_job())
    cluster.kill_node(1)
    cluster.kill_node(2)
    cluster.run("status", run_id, "--retry-timeout", 1, exit_code=3)


@parametrize_splitting
def test_watch_and_wait_survive_restart_of_every_node(start_cluster, make_job):
    cluster = start_cluster(3)
    job = make_job(**STEADY_JOB)
    run_id = cluster.submit(job)
    with cluster.start("wait", run_id) as wait, cluster.start("watch", run_id) as watch:
        lines = [watch.stdout.readline() for _ in range(3)]
        for index in range(3):
            cluster.kill_node(index)
        cluster.start_nodes()
        assert (watch.wait(TIMEOUT_S), wait.wait(TIMEOUT_S)) == (0, 0)
        *events, outcome = map(json.loads, lines + watch.stdout.readlines())
    assert outcome == {"event": "complete"}
    expected = cluster.read_json("run", "--in-process", job)["slices"]
    assert [event["sha256"] for event in events] == [entry["sha256"] for entry in expected]


def test_two_wiped_seeds_neither_deny_nor_recreate_a_run(start_cluster, make_job):
    cluster = start_cluster(7)
    run_id = cluster.read_json("submit", make_job(), "--request-id", "a")["run_id"]
    for index in range(7):
        cluster.kill_node(index)
    first, second = (Path(node["data_directory"]) for node in cluster.nodes[:2])
    shutil.rmtree(first)
    shutil.rmtree(second)
    (first.parent / "node.toml.members").unlink(missing_ok=True)
    cluster.start_node(0)
    cluster.start_node(1)
    wait_until(lambda: "waiting for a member" in cluster.read_log(0))
    client = cluster.make_client(0)
    client.run("status", run_id, "--retry-timeout", 1, exit_code=3)
    other_job = make_job(tolerance=0)
    client.run("submit", other_job, "--request-id", "a", "--retry-timeout", 1, exit_code=3)


def is_api_listening(cluster, node_index):
    return cluster.send_request(node_index, "GET", "/v1/health").status != 0


@contextlib.contextmanager
def restart_first_nodes(cluster, node_count):
    """Stops all nodes, starts only the first `node_count`, and yields a client of those."""
    cluster.stop_nodes()
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes[:node_count]:
            stack.enter_context(start_daemon(Path(node["data_directory"]).parent / "node.toml"))
        # The client exits after 1 s if no node accepts a connection.
        wait_until(lambda: any(is_api_listening(cluster, index) for index in range(node_count)))
        yield cluster.make_client(*range(node_count))


def test_random_request_ids_avoid_lost_voters(start_cluster, make_job):
    cluster = start_cluster(18)
    with restart_first_nodes(cluster, 10) as client:

        def count_dead_nodes(index):
            wait_until(lambda: is_api_listening(cluster, index))
            nodes = cluster.make_client(index).read_json("cluster", "status")["nodes"]
            return sum(not node["alive"] for node in nodes)

        wait_until(lambda: all(count_dead_nodes(index) == 8 for index in range(10)))
        # All eight lost nodes are voters of 29% of the request IDs.
        statuses = client.read_json_lines("submit", *[make_job(slices=1)] * 24)
        assert len({status["run_id"] for status in statuses}) == 24


def test_lost_nodes_and_a_restart_block_no_request_id(start_cluster, make_job):
    with restart_first_nodes(start_cluster(10), 7) as client:
        jobs = [make_job(slices=1)] * 24
        statuses = client.read_json_lines("submit", *jobs, "--request-id", "night")
        assert len({status["run_id"] for status in statuses}) == 24


def test_wiped_seeds_found_a_cluster_only_if_every_member_is_empty(start_cluster, make_job):
    cluster = start_cluster(6)
    run_id = cluster.read_json("submit", make_job(), "--request-id", "a")["run_id"]
    directories = [Path(node["data_directory"]).parent for node in cluster.nodes]
    member_file = directories[0] / "node.toml.members"
    wait_until(lambda: member_file.exists() and len(member_file.read_text().split()[1:]) == 5)
    cluster.stop_nodes()
    with contextlib.ExitStack() as stack:
        for directory in directories[:5]:
            shutil.rmtree(directory / "data")
            stack.enter_context(start_daemon(directory / "node.toml"))
        client = cluster.make_client(0, 1, 2)
        client.run("status", run_id, "--retry-timeout", 2, exit_code=3)
        other_job = make_job(tolerance=0)
        client.run("submit", other_job, "--request-id", "a", "--retry-timeout", 1, exit_code=3)
    shutil.rmtree(directories[5] / "data")
    cluster.start_nodes()
    cluster.run("submit", other_job, "--request-id", "a")


@parametrize_splitting
def test_error_gives_the_command_that_completes_a_run_without_a_majority(start_cluster, make_job):
    cluster = start_cluster(6)
    run_id = cluster.submit(make_job(**STEADY_JOB))
    for index in range(3, 6):
        cluster.kill_node(index)
    client = cluster.make_client(0)
    wait_until(
        lambda: (
            "`parareal cluster recover`"
            in client.run("status", run_id, "--retry-timeout", 1, exit_code=3).stderr
        )
    )
    client.run("cluster", "remove", "node-3", "node-4", "node-5", "--retry-timeout", 1, exit_code=3)
    cluster.stop_nodes()
    cluster.recover("--without", "node-3,node-4,node-5")
    cluster.start_nodes()
    cluster.run("wait", run_id)


def test_record_grows_onto_nodes_that_join(start_cluster, make_job):
    cluster = start_cluster(3)
    run_id = cluster.complete_run(make_job())
    cluster.start_nodes("--nodes", 8)
    wait_until(lambda: len(cluster.read_json("status", run_id)["record_holders"]) == 8)
