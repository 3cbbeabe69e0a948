"""A change that is executed again after its opposite has no effect."""

import hashlib
import secrets
import signal
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import parareal
import pytest
from support.compute_nodes import list_members, start_compute_nodes
from support.harness import BINARY_DIRECTORY, Cluster, poll_until, wait_until
from support.network import start_proxy
from support.scenarios import (
    HEARTBEAT_INTERVAL_S,
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    send_until_acknowledged,
    submit_to_node,
)

EXECUTABLE = BINARY_DIRECTORY / "parareal"
pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")


@pytest.fixture
def name() -> str:
    return f"name-{uuid.uuid4().hex}"


def test_revoked_secret_is_not_issued_again(cluster: Cluster, name: str) -> None:
    body = {"name": name, "secret": secrets.token_hex(32)}
    token_id = send_until_acknowledged(cluster, 0, "POST", "/v1/tokens", body)["token_id"]
    assert send_until_acknowledged(cluster, 1, "POST", "/v1/tokens", body)["token_id"] == token_id
    assert "exists" in cluster.run("token", "issue", name, exit_code=2).stderr
    cluster.run("token", "revoke", name)
    for node_index in range(len(cluster.nodes)):
        assert cluster.send_request(node_index, "POST", "/v1/tokens", body).status == 409
    assert name not in cluster.run("token", "list").stdout
    cluster.run("token", "issue", name)
    assert "revoked" in str(cluster.send_request(0, "POST", "/v1/tokens", body).body)


def test_deletion_of_a_data_set_refuses_the_id_of_a_token(cluster: Cluster, name: str) -> None:
    token_id = cluster.read_json("token", "issue", name)["token_id"]
    assert "is unknown" in cluster.run("input", "delete", token_id, exit_code=2).stderr
    assert name in cluster.run("token", "list").stdout


def test_deleted_data_set_is_not_opened_again(cluster: Cluster, name: str) -> None:
    body = {"name": name, "request_id": "first"}
    send_until_acknowledged(cluster, 0, "POST", "/v1/data-sets", body)
    cluster.run("input", "delete", name)
    assert cluster.send_request(1, "POST", "/v1/data-sets", body).status == 409
    assert name not in cluster.run("input", "list").stdout
    send_until_acknowledged(cluster, 1, "POST", "/v1/data-sets", body | {"request_id": "second"})
    cluster.run("input", "delete", name)


def test_repeated_requests_of_python_leave_later_runs_alone(
    cluster: Cluster, make_job: Callable[..., Path], tmp_path: Path, name: str
) -> None:
    table = {"perturbation": {"count": 2, "amplitude": 0.01}}
    client = parareal.Client(cluster.config_path, executable=EXECUTABLE)
    ensemble = client.submit_ensemble(make_job(**SLEEPING_JOB, name=name, ensemble=table))
    changes: list[tuple[str, bytes]] = []

    def record_change(path: str, content: bytes) -> bool:
        if path.endswith(("/cancel", "/retry")):
            changes.append((path, content))
        return False

    with start_proxy(cluster, tmp_path, record_change) as command:
        recorded = parareal.Client(command.config_path, executable=EXECUTABLE).get_ensemble(name)
        with pytest.raises(parareal.RefusedError, match="has not ended"):
            recorded[0].retry(request_id=name)
        command.run("retry", ensemble[0].run_id, "--request-id", name, exit_code=2)
        assert recorded.cancel().state == "cancelled"
    retries = ensemble.retry()
    for path, content in changes:
        cluster.send_request(0, "POST", path, content)
    states = [run.get_status().state for run in retries]
    run_count = len(client.list_runs(ensemble=name))
    ensemble.delete()
    assert "cancelled" not in states
    assert run_count == 4


def test_deletions_through_a_compute_node_spare_later_objects(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    (compute_node,) = start_compute_nodes(cluster, 1)
    # The compute node chooses a storage node at random.
    names = [f"name-{index}" for index in range(20)]
    for name in names:
        send_until_acknowledged(cluster, 0, "POST", "/v1/data-sets", {"name": name})
    run_paths = [f"/v1/runs/{hashlib.sha256(name.encode()).hexdigest()[:16]}" for name in names]
    paths = [*run_paths, *(f"/v1/data-sets/{name}" for name in names)]
    proxy = Cluster(cluster.directory)
    proxy.nodes = [list_members(cluster)[compute_node.name]]
    cluster.signal_node(4, signal.SIGSTOP)

    def delete_object(path: str) -> None:
        wait_until(lambda: proxy.send_request(0, "DELETE", path).status in (200, 404))

    with ThreadPoolExecutor(len(paths)) as executor:
        list(executor.map(delete_object, paths))
    for name, run_path in zip(names, run_paths, strict=True):
        assert run_path.endswith(submit_to_node(cluster, 0, SLEEPING_JOB, name))
        send_until_acknowledged(cluster, 0, "POST", "/v1/data-sets", {"name": name})
    cluster.signal_node(4, signal.SIGCONT)
    send_until_acknowledged(cluster, 4, "GET", "/v1/runs?brief=1")
    assert not poll_until(
        lambda: any(cluster.send_request(0, "GET", path).status == 404 for path in paths),
        8 * HEARTBEAT_INTERVAL_S,
    )


def test_paused_node_drops_the_changes_of_a_client_that_has_failed_over(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    objects = {"/v1/data-sets": {"name": "forcing"}, "/v1/tokens": {"name": "ana"}}
    for path, body in objects.items():
        send_until_acknowledged(cluster, 0, "POST", path, body)
    paths = [f"{path}/{body['name']}" for path, body in objects.items()]
    cluster.signal_node(4, signal.SIGSTOP)
    try:
        for path in paths:
            assert cluster.send_request(4, "DELETE", path, timeout_s=0.2).status == 0
            send_until_acknowledged(cluster, 0, "DELETE", path)
        for path, body in objects.items():
            send_until_acknowledged(cluster, 0, "POST", path, body)
    finally:
        cluster.signal_node(4, signal.SIGCONT)
    send_until_acknowledged(cluster, 4, "GET", "/v1/runs?brief=1")
    assert not poll_until(
        lambda: any(cluster.send_request(0, "GET", path).status == 404 for path in paths),
        8 * HEARTBEAT_INTERVAL_S,
    )
