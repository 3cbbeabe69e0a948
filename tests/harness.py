"""Runs the real executables for the end-to-end tests. The fixtures are in conftest.py."""

import array
import contextlib
import hashlib
import json
import os
import signal
import subprocess
import time
import urllib.request
import uuid
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parent.parent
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


def wait_until(predicate, timeout_s=60):
    """Returns the first true value of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        time.sleep(0.05)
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


def is_process_running(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes() != b""
    except (FileNotFoundError, ProcessLookupError):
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
        """Asserts the exit code, and returns a CompletedProcess."""
        with self.start(*arguments, **popen_options) as process:
            try:
                stdout, stderr = process.communicate(timeout=TIMEOUT_S)
            finally:
                process.kill()
        assert process.returncode == exit_code, f"{arguments}:\n{stdout}\n{stderr}"
        return subprocess.CompletedProcess(arguments, exit_code, stdout, stderr)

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


class Cluster(Client):
    """A local cluster, and a client of it. `nodes` is the list that `cluster up` printed."""

    def __init__(self, directory, environment=None):
        super().__init__(directory / "client.toml", environment)
        self.directory = directory
        self.nodes = []

    def start_nodes(self, *options):
        """Also restarts the nodes that are down."""
        document = self.read_json("cluster", "up", "--directory", self.directory, *options)
        self.nodes = document["nodes"]
        return document

    def stop_nodes(self):
        self.run("cluster", "down", "--directory", self.directory)

    def get_token(self):
        return (self.directory / "token").read_text().strip()

    def submit_by_http(self, job, request_id=None):
        """Posts the job to node 0, and returns the run ID."""
        body = json.dumps({"request_id": request_id or str(uuid.uuid4()), "job": job}).encode()
        headers = {"Authorization": f"Bearer {self.get_token()}"}
        request = urllib.request.Request(f"{self.nodes[0]['api_url']}/v1/runs", body, headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return json.load(response)["run_id"]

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
