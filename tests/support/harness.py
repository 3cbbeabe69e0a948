"""Runs the real executables for the end-to-end tests. The fixtures are in conftest.py."""

import array
import contextlib
import hashlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import tomllib
import uuid
from pathlib import Path
from typing import Any, NamedTuple

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("PARAREAL_BUILD_DIRECTORY", REPOSITORY / "build")).resolve()
BINARY_DIRECTORY = BUILD_DIRECTORY / "bin"
# Makes the model "test-ring" of src/scheme/oracles/test_model.h available to clients and nodes.
TEST_MODEL_ENVIRONMENT = {"PARAREAL_MODEL_DIRECTORY": BUILD_DIRECTORY / "end_to_end_models"}
TIMEOUT_S = 300

# With splitting, so short a job would use the sequential method, whose error bounds are all 0.
SMALL_JOB = {"steps": 4000, "slices": 16, "splitting": False, "model": {"grid": [16, 12, 6]}}
# Saves a slice about every 0.2 s on any number of nodes, and lasts 100 s: for tests that cancel it.
SLOW_JOB = {
    "steps": 5000,
    "slices": 500,
    "tolerance": 0,
    "cost": {"step_cost_us": 20000, "mode": "sleep"},
}
# Runs a test's jobs as SMALL_JOB has them, and with the product's default of splitting.
parametrize_splitting = pytest.mark.parametrize(
    "job_keys", [{}, {"splitting": True}], ids=["no-splitting", "splitting"]
)


def format_toml(table, prefix=""):
    scalars = [f"{k} = {json.dumps(v)}\n" for k, v in table.items() if not isinstance(v, dict)]
    tables = [
        f"[{prefix}{key}]\n{format_toml(value, f'{prefix}{key}.')}"
        for key, value in table.items()
        if isinstance(value, dict)
    ]
    return "".join(scalars + tables)


def write_job(path, **keys):
    """Writes SMALL_JOB with `keys` replacing its top-level keys and tables."""
    path.write_text(format_toml(SMALL_JOB | keys))
    return path


def poll_until(predicate, timeout_s):
    """Returns the first true value of `predicate`, or its last value after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def wait_until(predicate, timeout_s=60):
    """Returns the first true value of `predicate`."""
    value = poll_until(predicate, timeout_s)
    assert value, f"the condition is false after {timeout_s} s"
    return value


def read_state(path):
    return array.array("d", path.read_bytes())


def compute_distance(first_path, second_path):
    pairs = zip(read_state(first_path), read_state(second_path), strict=True)
    return max(abs(first - second) for first, second in pairs)


def compute_digests(directory):
    """The SHA-256 digests of the directory's state files, in name order."""
    paths = sorted(directory.glob("*.f64"))
    return [hashlib.sha256(path.read_bytes()).hexdigest() for path in paths]


def assert_within_bounds(client, job_path, run_id, directory, tolerance):
    """Compares the fetched bytes with those of `serial`, without the product's own `verify`."""
    client.run("fetch", run_id, "--raw", directory / "cluster")
    client.run("serial", job_path, "--raw", directory / "serial")
    events = client.get_accepted_events(run_id)
    assert [event["sha256"] for event in events] == compute_digests(directory / "cluster")
    for event in events:
        name = f"slice_{event['slice_index']:05}.f64"
        true_error = compute_distance(directory / "cluster" / name, directory / "serial" / name)
        assert true_error <= event["error_bound"] <= tolerance


def parse_node_indexes(node_names):
    return [int(name.removeprefix("node-")) for name in node_names]


def is_process_running(pid):
    """After SIGKILL, a thread can complete a system call although the main thread has exited."""
    thread_ids = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        thread_ids = os.listdir(f"/proc/{pid}/task")
    for thread_id in thread_ids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(f"/proc/{pid}/task/{thread_id}/cmdline").read_bytes():
                return True
    return False


@contextlib.contextmanager
def start_daemon(config_path):
    """Runs one parareald until the context ends."""
    with subprocess.Popen([BINARY_DIRECTORY / "parareald", "--config", config_path]) as daemon:
        try:
            yield daemon
        finally:
            daemon.terminate()


class Client:
    """The `parareal` executable, with an optional cluster and extra environment variables."""

    def __init__(self, config_path=None, environment=None):
        self.config_path = config_path
        self.environment = environment or {}

    def start(self, *arguments, **popen_options):
        environment = {k: v for k, v in os.environ.items() if k != "PARAREAL_CONFIG"}
        environment |= {key: str(value) for key, value in self.environment.items()}
        if self.config_path:
            environment["PARAREAL_CONFIG"] = str(self.config_path)
        return subprocess.Popen(
            [BINARY_DIRECTORY / "parareal", *map(str, arguments)],
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            **popen_options,
        )

    def run(self, *arguments, exit_code=0, **popen_options):
        """Asserts the exit code unless `exit_code` is None, and returns a CompletedProcess."""
        with self.start(*arguments, **popen_options) as process:
            try:
                stdout, stderr = process.communicate(timeout=TIMEOUT_S)
            finally:
                process.kill()
        assert exit_code in (None, process.returncode), f"{arguments}:\n{stdout}\n{stderr}"
        return subprocess.CompletedProcess(arguments, process.returncode, stdout, stderr)

    def read_json_lines(self, *arguments, **options):
        lines = self.run(*arguments, "--json", **options).stdout.splitlines()
        return [json.loads(line) for line in lines]

    def read_json(self, *arguments, **options):
        (document,) = self.read_json_lines(*arguments, **options)
        return document

    def submit(self, job_path):
        return self.read_json("submit", job_path)["run_id"]

    def complete_run(self, job_path):
        run_id = self.submit(job_path)
        self.run("wait", run_id)
        return run_id

    def wait_for_slices(self, run_id, slice_count):
        wait_until(lambda: self.read_json("status", run_id)["accepted_count"] >= slice_count)

    def get_accepted_events(self, run_id):
        *events, outcome = self.read_json_lines("watch", run_id)
        assert outcome == {"event": "complete"}
        return events


class HttpResponse(NamedTuple):
    status: int  # 0 after a transport error or a timeout.
    body: Any  # Parsed if it is JSON, and otherwise bytes.


class Cluster(Client):
    """A local cluster, and a client of it. `nodes` is the list that `cluster up` printed."""

    def __init__(self, directory, environment=None):
        super().__init__(directory / "client.toml", environment)
        self.directory = directory
        self.nodes = []
        self.link_proxies = None  # See faults.install_link_proxies.
        self.exit_stack = contextlib.ExitStack()  # Closed after the nodes have stopped.

    def start_nodes(self, *options):
        """Also restarts the nodes that are down."""
        document = self.read_json("cluster", "up", "--directory", self.directory, *options)
        self.nodes = document["nodes"]
        self._update_proxy_pids()
        return document

    def start_node(self, node_index, environment=None, command_prefix=()):
        """Starts one stopped node, and returns its Popen without waiting for it to join."""
        config_path = self.get_node_directory(node_index) / "node.toml"
        variables = os.environ | self.environment | (environment or {})
        with config_path.with_name("node.log").open("a") as log_file:
            process = subprocess.Popen(
                [*command_prefix, BINARY_DIRECTORY / "parareald", "--config", config_path],
                env={key: str(value) for key, value in variables.items()},
                stdout=log_file,
                stderr=log_file,
            )
        self.exit_stack.enter_context(process)
        self.exit_stack.callback(process.kill)
        config_path.with_name("node.pid").write_text(f"{process.pid}\n")
        self.nodes[node_index]["pid"] = process.pid
        self._update_proxy_pids()
        return process

    def start_compute_node(self, name: str, /, **keys: object) -> subprocess.Popen[bytes]:
        """Starts a compute node from a copy of node 0's configuration, without waiting for it."""
        directory = self.directory.resolve() / name
        directory.mkdir(exist_ok=True)
        config = self.read_node_config(0)
        for key in ("advertised_address", "api_url"):
            config.pop(key, None)
        for key in ("listen_address", "api_listen_address"):
            # A bound socket that does not listen keeps other programs from getting the port.
            reservation = self.exit_stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            config[key] = f"127.0.0.1:{reservation.getsockname()[1]}"
        config |= {"name": name, "failure_domain": name, "role": "compute", "solve_slots": 1}
        config_path = directory / "node.toml"
        config_path.write_text(format_toml(config | {"data_directory": "data"} | keys))
        with (directory / "node.log").open("a") as log_file:
            process = subprocess.Popen(
                [BINARY_DIRECTORY / "parareald", "--config", config_path],
                env={key: str(value) for key, value in (os.environ | self.environment).items()},
                stdout=log_file,
                stderr=log_file,
            )
        self.exit_stack.enter_context(process)
        self.exit_stack.callback(process.kill)
        return process

    def _update_proxy_pids(self):
        if self.link_proxies:
            self.link_proxies.node_pids = [node["pid"] for node in self.nodes]

    def wait_until_connected(self, node_indexes=None):
        """Waits until these nodes, by default all, have joined and count only themselves alive."""
        indexes = list(node_indexes or range(len(self.nodes)))

        def is_connected(index):
            status, health = self.send_request(index, "GET", "/v1/health")
            return status == 200 and health["alive_node_count"] == len(indexes)

        wait_until(lambda: all(map(is_connected, indexes)))

    def get_node_directory(self, node_index):
        return self.directory.resolve() / f"node-{node_index}"

    def read_node_config(self, node_index):
        return tomllib.loads((self.get_node_directory(node_index) / "node.toml").read_text())

    def configure_node(self, node_index, **keys):
        """Replaces keys of node.toml, for the node's next start."""
        config = self.read_node_config(node_index) | keys
        (self.get_node_directory(node_index) / "node.toml").write_text(format_toml(config))

    def get_data_directory(self, node_index):
        config = self.read_node_config(node_index)
        return self.get_node_directory(node_index) / config["data_directory"]

    def read_log(self, node_index):
        return (self.get_node_directory(node_index) / "node.log").read_text(errors="replace")

    def stop_nodes(self):
        self.run("cluster", "down", "--directory", self.directory)

    def recover(self, *options: object) -> Any:
        """Runs `cluster recover` on the stopped nodes, and returns its report."""
        return self.read_json("cluster", "recover", "--directory", self.directory, *options)

    def get_token(self):
        return (self.directory / "token").read_text().strip()

    def send_request(self, node_index, method, path, body=None, timeout_s=60):
        """Makes one attempt at one node. `body` is bytes, or a dict to be sent as JSON."""
        address = self.nodes[node_index]["api_url"].removeprefix("http://")
        content = json.dumps(body) if isinstance(body, dict) else body
        headers = {"Authorization": f"Bearer {self.get_token()}"}
        connection = http.client.HTTPConnection(address, timeout=timeout_s)
        try:
            connection.request(method, path, content, headers)
            response = connection.getresponse()
            is_json = "json" in response.getheader("Content-Type", "")
            return HttpResponse(
                response.status, json.load(response) if is_json else response.read()
            )
        except (OSError, http.client.HTTPException) as error:
            return HttpResponse(0, {"transport_error": repr(error)})
        finally:
            connection.close()

    def post_job(self, job, request_id=None, node_index=0, **request_options):
        body = {"request_id": request_id or str(uuid.uuid4()), "job": job}
        return self.send_request(node_index, "POST", "/v1/runs", body, **request_options)

    def submit_by_http(self, job, request_id=None, node_index=0):
        """Asserts that the node acknowledges the job, and returns the run ID."""
        response = self.post_job(job, request_id, node_index, timeout_s=TIMEOUT_S)
        assert response.status == 200, response
        return response.body["run_id"]

    def upload_array(self, values, node_index=0):
        """Uploads float64 values, and returns the table that names them in `model.inputs`."""
        content = array.array("d", values).tobytes()
        digest = hashlib.sha256(content).hexdigest()
        response = self.send_request(node_index, "PUT", f"/v1/blobs/{digest}", content)
        assert response.status == 200, response
        return {"shape": [len(values)], "sha256": digest}

    def get_status(self, run_id, node_index=0):
        """Returns the node's response body, which has no "state" after an error."""
        return self.send_request(node_index, "GET", f"/v1/runs/{run_id}").body

    def wait_for_state(self, run_id, *states, node_index=0):
        """Returns the run's first status with one of `states`."""

        def find_status():
            status = self.get_status(run_id, node_index)
            return status.get("state") in states and status

        return wait_until(find_status)

    def list_slices(self, run_id, node_index=0):
        response = self.send_request(node_index, "GET", f"/v1/runs/{run_id}/slices")
        assert response.status == 200, response
        return response.body["slices"]

    def signal_node(self, node_index, signal_number):
        os.kill(self.nodes[node_index]["pid"], signal_number)

    def kill_node(self, node_index):
        self.signal_node(node_index, signal.SIGKILL)
        wait_until(lambda: not is_process_running(self.nodes[node_index]["pid"]))

    def make_client(self, *node_indexes):
        """A client that knows only these nodes."""
        path = self.directory / f"client-{'-'.join(map(str, node_indexes))}.toml"
        api_urls = [self.nodes[index]["api_url"] for index in node_indexes]
        path.write_text(format_toml({"api_urls": api_urls, "token_file": "token"}))
        return Client(path, self.environment)


@contextlib.contextmanager
def open_cluster(directory, node_count, *options, environment=None):
    cluster = Cluster(directory, environment)
    cluster.start_nodes("--nodes", node_count, *options)
    try:
        yield cluster
    finally:
        with cluster.exit_stack:
            cluster.stop_nodes()
        (directory / "cluster.json").unlink()  # Releases the ports.
        for data_directory in directory.glob("*/data"):  # The logs stay.
            shutil.rmtree(data_directory)
