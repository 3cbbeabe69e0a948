"""Named tokens: what each role may do, and that a revocation is final."""

import http.client
import json
import shutil
import signal
import stat
from contextlib import closing
from pathlib import Path
from typing import Any

import parareal
import pytest
from openapi_document import OPERATIONS
from support.harness import SLOW_JOB, SMALL_JOB, TIMEOUT_S, Client, Cluster, wait_until

ACCESS_LEVELS = ["viewer", "analyst", "owner", "operator"]


def send_request(
    api_url: str, token: str, method: str, path: str, body: dict[str, Any] | None = None
) -> tuple[int, Any]:
    address = api_url.removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        content = None if body is None else json.dumps(body)
        connection.request(method, path, content, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        is_json = response.headers.get_content_type() == "application/json"
        return response.status, json.load(response) if is_json else response.read()


def issue_token(cluster: Cluster, name: str, *options: object) -> str:
    return str(cluster.read_json("token", "issue", name, *options)["token"])


def create_client(cluster: Cluster, directory: Path, name: str, *options: object) -> Client:
    issued = cluster.read_json("token", "issue", name, "--output", directory / name, *options)
    assert "token" not in issued
    return Client(issued["client_config"])


def get_final_status(api_url: str, token: str) -> int:
    """Waits until the node can check the token."""

    def find_status() -> int | None:
        try:
            status, _ = send_request(api_url, token, "GET", "/v1/identity")
        except ConnectionError:
            return None
        return None if status == 503 else status

    return int(wait_until(find_status))


def test_each_operation_admits_exactly_its_documented_roles(start_cluster):
    cluster = start_cluster(3)
    api_url = cluster.nodes[0]["api_url"]
    tokens = {
        "viewer": issue_token(cluster, "viewer", "--role", "viewer", "--owner", "alice"),
        "analyst": issue_token(cluster, "bob"),
        "owner": issue_token(cluster, "alice"),
        "operator": issue_token(cluster, "carol", "--role", "operator"),
    }
    operations = [entry for entry in OPERATIONS.values() if entry[2].get("security") != []]
    for level_index, level in enumerate(ACCESS_LEVELS):
        body = {"request_id": level, "job": SMALL_JOB}
        _, run = send_request(api_url, tokens["owner"], "POST", "/v1/runs", body)
        send_request(api_url, tokens["owner"], "POST", "/v1/data-sets", {"name": level})
        parameters = {"run_id": run["run_id"], "data_set": level, "sha256": "0" * 64}
        parameters |= {"node_name": "absent", "model_name": "absent", "token": "absent"}
        parameters["ensemble"] = "absent"
        for method, path, operation in sorted(operations, key=lambda entry: entry[0] == "DELETE"):
            status, answer = send_request(
                api_url, tokens[level], method, path.format(**parameters), {}
            )
            is_permitted = level_index >= ACCESS_LEVELS.index(operation["x-access"])
            assert status != 401
            assert (status != 403) == is_permitted, (level, method, path, answer)


def test_token_sets_the_owner_and_protects_its_runs(cluster, make_job, tmp_path):
    alice = create_client(cluster, tmp_path, "alice-laptop", "--owner", "alice")
    bob = create_client(cluster, tmp_path, "bob")
    assert stat.S_IMODE((tmp_path / "bob/token").stat().st_mode) == 0o600
    assert alice.run("token", "show").stdout == "token alice-laptop, owner alice, role analyst\n"

    run_id = alice.submit(make_job(owner="bob", **SLOW_JOB))
    for command in ("cancel", "delete"):
        assert 'owner="alice"' in bob.run(command, run_id, exit_code=2).stderr
    status = bob.read_json("status", run_id)
    assert (status["owner"], status["state"]) in [("alice", "running"), ("alice", "queued")]
    for arguments in (["cluster", "drain", "node-1"], ["token", "issue", "mallory"]):
        assert "needs role=operator" in alice.run(*arguments, exit_code=2).stderr
    alice.run("delete", run_id)
    token = (tmp_path / "alice-laptop/token").read_text().strip()
    api_url = cluster.nodes[0]["api_url"]
    assert send_request(api_url, token, "DELETE", f"/v1/runs/{run_id}")[0] == 200


def test_data_set_belongs_to_its_importer_and_no_token_is_one(cluster):
    api_url = cluster.nodes[0]["api_url"]
    dave = cluster.read_json("token", "issue", "dave")
    body = {"name": "daves-forcing", "owner": "erin"}
    assert send_request(api_url, dave["token"], "POST", "/v1/data-sets", body)[1]["owner"] == "dave"
    erin = issue_token(cluster, "erin")
    assert send_request(api_url, erin, "POST", "/v1/data-sets", body | {"copies": 4})[0] == 403

    token_path = f"/v1/data-sets/{dave['token_id']}"
    assert send_request(api_url, dave["token"], "GET", token_path)[0] == 404
    assert send_request(api_url, dave["token"], "DELETE", token_path)[0] == 403
    assert dave["token_id"] not in cluster.run("input", "list").stdout
    cluster.run("input", "delete", "daves-forcing")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["issue", "a/b"], 'token name "a/b" is invalid'),
        (["issue", "frank", "--role", "root"], "role="),
        (["issue", "frank", "--owner", ""], "owner="),
        (["issue", "frank", "--output", "/"], "expected a new or empty directory"),
        (["revoke", "frank"], 'token "frank" is unknown'),
    ],
)
def test_invalid_token_command_is_refused(cluster, arguments, message):
    assert message in cluster.run("token", *arguments, exit_code=2).stderr


def test_python_issues_lists_and_revokes_tokens(cluster):
    operator = parareal.Client(cluster.config_path)
    secret = operator.issue_token("grace", role="viewer")
    with pytest.raises(parareal.RefusedError, match="exists"):
        operator.issue_token("grace", role="viewer")
    (token,) = (token for token in operator.list_tokens() if token.name == "grace")
    assert (token.owner, token.role) == ("grace", "viewer")
    assert get_final_status(cluster.nodes[1]["api_url"], secret) == 200

    operator.revoke_token("grace")
    assert "grace" not in [token.name for token in operator.list_tokens()]
    new_secret = operator.issue_token("grace")
    for node in cluster.nodes:
        assert send_request(node["api_url"], secret, "GET", "/v1/runs")[0] == 401
        assert send_request(node["api_url"], new_secret, "GET", "/v1/runs")[0] == 200


def test_revocation_holds_on_paused_restored_and_restarted_nodes(start_cluster, tmp_path):
    cluster = start_cluster(5)
    revoked_token, kept_token = issue_token(cluster, "revoked"), issue_token(cluster, "kept")
    api_urls = [node["api_url"] for node in cluster.nodes]
    assert [get_final_status(url, revoked_token) for url in api_urls] == [200] * 5

    cluster.signal_node(0, signal.SIGSTOP)
    cluster.signal_node(1, signal.SIGSTOP)
    shutil.copytree(cluster.get_data_directory(1), tmp_path / "old-disk")
    cluster.make_client(2, 3, 4).run("token", "revoke", "revoked")
    for node_index in (0, 1):
        cluster.signal_node(node_index, signal.SIGCONT)
    assert [get_final_status(url, revoked_token) for url in api_urls] == [401] * 5

    cluster.stop_nodes()
    shutil.rmtree(cluster.get_data_directory(1))
    shutil.copytree(tmp_path / "old-disk", cluster.get_data_directory(1))
    cluster.start_node(1)
    wait_until(lambda: cluster.send_request(1, "GET", "/metrics").status == 200)
    assert send_request(api_urls[1], revoked_token, "GET", "/metrics")[0] == 503
    cluster.start_nodes()
    cluster.start_compute_node("spot")
    nodes = wait_until(
        lambda: len(nodes := cluster.read_json("cluster", "status")["nodes"]) == 6 and nodes
    )
    for node in nodes:
        assert get_final_status(node["api_url"], revoked_token) == 401
        assert get_final_status(node["api_url"], kept_token) == 200


def test_recovered_cluster_keeps_its_tokens(start_cluster):
    cluster = start_cluster(3)
    revoked_token, kept_token = issue_token(cluster, "revoked"), issue_token(cluster, "kept")
    cluster.run("token", "revoke", "revoked")
    cluster.stop_nodes()
    assert cluster.recover()["data_sets"] == []
    cluster.start_nodes()
    assert get_final_status(cluster.nodes[0]["api_url"], revoked_token) == 401
    assert get_final_status(cluster.nodes[0]["api_url"], kept_token) == 200


def test_ensemble_has_the_varied_owners_and_no_other(start_cluster, make_job, tmp_path):
    cluster = start_cluster(2)
    api_url = cluster.nodes[0]["api_url"]
    job_path = make_job(name="groups", ensemble={"values": {"owner": ["alice", "bob"]}})
    statuses = cluster.read_json_lines("submit", job_path)
    run_ids = [status["run_id"] for status in statuses]
    member = statuses[1]["ensemble"] | {"settings": {"owner": "carol"}}
    body = {"request_id": "foreign", "job": SMALL_JOB, "ensemble": member}
    assert send_request(api_url, issue_token(cluster, "carol"), "POST", "/v1/runs", body)[0] == 200

    path = f"/v1/ensembles/{member['ensemble_id']}"
    members = cluster.send_request(0, "GET", path).body["members"]
    assert [status["run_id"] for status in members] == run_ids
    assert send_request(api_url, issue_token(cluster, "alice"), "POST", f"{path}/cancel")[0] == 403
    cluster.run("wait", *run_ids)
    summary = cluster.read_json(
        "fetch", "--ensemble", member["ensemble_id"], "--output", tmp_path / "result.nc"
    )
    assert not summary["partial"]
