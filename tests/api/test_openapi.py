"""docs/openapi.yaml against a real cluster."""

import array
import hashlib
import http.client
import json
import re
from contextlib import closing
from urllib.parse import urlencode, urlsplit

import jsonschema
import pytest
from openapi_document import DOCUMENT, OPERATIONS, get_response_content, validate_json
from prometheus_client.parser import text_string_to_metric_families
from support.command_models import write_counter_job
from support.harness import SLOW_JOB, SMALL_JOB, TIMEOUT_S, wait_until
from support.stores import configure_stores

PUBLIC_OPERATIONS = {"getStatusPage", "getPageFile", "getHealth"}


class DocumentedApi:
    """Builds each request from the document, and checks each response against it."""

    def __init__(self, cluster, token):
        self.address = urlsplit(cluster.nodes[0]["api_url"]).netloc
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.successful_operations = set()

    def call(self, operation_id, body=None, query=None, expected_status=200, **path_parameters):
        method, path, operation = OPERATIONS[operation_id]
        schemas = {entry["name"]: entry["schema"] for entry in operation.get("parameters", [])}
        if expected_status == 200:
            for name, value in (query or {}).items():
                validate_json(value, schemas[name])
            if isinstance(body, dict):
                validate_json(
                    body, operation["requestBody"]["content"]["application/json"]["schema"]
                )
        target = path.format(**path_parameters) + (f"?{urlencode(query)}" if query else "")
        payload = json.dumps(body) if isinstance(body, dict) else body
        with closing(http.client.HTTPConnection(self.address, timeout=TIMEOUT_S)) as connection:
            connection.request(method, target, payload, self.headers)
            response = connection.getresponse()
            content = response.read()
        assert response.status == expected_status, content
        if response.status == 200:
            self.successful_operations.add(operation_id)

        media_type = response.headers.get_content_type()
        documented_content = get_response_content(operation_id, response.status)[media_type]
        if media_type != "application/json":
            return content
        validate_json(json.loads(content), documented_content["schema"])
        return json.loads(content)

    def submit_job(self, request_id, job, **options):
        return self.call("submitRun", {"request_id": request_id, "job": job}, **options)

    def read_metrics(self, operation_id):
        families = list(text_string_to_metric_families(self.call(operation_id).decode()))
        assert len({family.name for family in families}) == len(families)
        assert all(family.documentation and family.type != "unknown" for family in families)
        return {
            (sample.name, *sample.labels.values()): sample.value
            for family in families
            for sample in family.samples
        }


@pytest.fixture
def api(cluster):
    return DocumentedApi(cluster, cluster.get_token())


def exercise_node_operations(api):
    page = api.call("getStatusPage").decode()
    for file_name in re.findall(r'"page/([^"]+)"', page):
        assert api.call("getPageFile", file_name=file_name)
    assert api.call("getHealth")["alive_node_count"] == 4
    assert api.call("getDemand")["solve_slots"] == 4
    node_name = api.call("getCluster")["answering_node"]
    api.call("setNodeMode", {"mode": "active"}, node_name=node_name)
    assert api.call("getDrainStatus", node_name=node_name)["obstacle"]["code"] == "not_draining"
    assert api.read_metrics("getMetrics")[("parareal_live_members",)] == 4


def upload_initial_state(api, value_count):
    content = array.array("d", [10.0] * value_count).tobytes()
    sha256 = hashlib.sha256(content).hexdigest()
    assert api.call("uploadBlob", content, sha256=sha256)["size_bytes"] == len(content)
    assert api.call("downloadUpload", sha256=sha256) == content
    api.call("downloadUpload", sha256="0" * 64, expected_status=404)
    query = {"sha256s": [sha256, "0" * 64], "search": True}
    assert api.call("renewUploads", query)["missing"] == ["0" * 64]
    api.call("renewUploads", {"sha256s": ["x"]}, expected_status=400)
    return {"shape": [value_count], "sha256": sha256}


def exercise_complete_run(api):
    inputs = {"initial_state": upload_initial_state(api, 16 * 12 * 6)}
    job = SMALL_JOB | {"name": "ü", "model": SMALL_JOB["model"] | {"inputs": inputs}}
    plan = api.call("planJobs", {"jobs": [job]})
    run_id = api.submit_job("openapi-complete", job)["run_id"]
    wait_until(lambda: api.call("getRun", run_id=run_id)["state"] == "complete", TIMEOUT_S)

    run = api.call("getRun", query={"job": 1}, run_id=run_id)
    assert run["problem_sha256"] == plan["jobs"][0]["problem_sha256"]
    assert run["state_shape"] == [6, 12, 16]
    assert api.submit_job("openapi-complete", run["job"])["run_id"] == run_id
    api.submit_job("openapi-complete", job | {"steps": 4001}, expected_status=409)

    (last_slice,) = api.call("listSlices", query={"from": 15}, run_id=run_id)["slices"]
    assert last_slice["error_bound"] <= run["error_budgets"][15]
    blob = {"run_id": run_id, "sha256": last_slice["sha256"]}
    state = api.call("downloadBlob", **blob)
    assert hashlib.sha256(state).hexdigest() == last_slice["sha256"]
    assert api.call("downloadBlob", query={"size_bytes": 16}, **blob) == state[:16]
    assert any(event.get("cat") == "fine" for event in api.call("getTrace")["traceEvents"])

    api.call("deleteRun", run_id=run_id)
    api.call("getRun", run_id=run_id, expected_status=404)


def exercise_cancelled_run(api):
    answer = api.submit_job("openapi-cancelled", SMALL_JOB | SLOW_JOB)
    run_id = answer["run_id"]
    assert answer["warnings"]
    assert api.call("listSlices", query={"wait_s": 60}, run_id=run_id)["slices"]
    wait_until(lambda: api.call("getRun", query={"activity": 1}, run_id=run_id)["activity"])
    runs = api.call("listRuns", query={"node": answer["record_holders"][0]})["runs"]
    (run,) = (run for run in runs if run["run_id"] == run_id)
    assert run["expected_finish_at_ms"] > run["last_saved_at_ms"]
    assert run["node_reference_count"] > 0
    assert api.read_metrics("getClusterMetrics")[("parareal_cluster_runs", "running")] == 1
    change = {"priority": "low", "deadline": "2100-01-01T07:00:00Z", "retention_days": 2}
    assert api.call("updateRun", change, run_id=run_id).items() >= change.items()
    api.call("updateRun", {}, run_id=run_id, expected_status=400)
    assert api.call("holdRun", {"expected_control_version": 1}, run_id=run_id)["held"]
    api.call("releaseRun", {"expected_control_version": 1}, run_id=run_id, expected_status=409)
    assert "held" not in api.call("releaseRun", run_id=run_id)
    api.call("retryRun", run_id=run_id, expected_status=409)
    assert api.call("cancelRun", run_id=run_id)["state"] == "cancelled"
    retry = api.call("retryRun", run_id=run_id)
    assert retry.items() >= (change | {"retried_run_id": run_id}).items()
    api.call("deleteRun", run_id=retry["run_id"])


def exercise_ensemble(api: DocumentedApi) -> None:
    member = {"ensemble_id": "e" * 16, "name": "open api", "member_index": 1, "member_count": 2}
    body = {"request_id": "openapi-member", "job": SMALL_JOB | SLOW_JOB}
    api.call("submitRun", body | {"ensemble": member | {"member_count": 1}}, expected_status=400)
    member["settings"] = {"model.seed": 0}
    api.call("submitRun", body | {"ensemble": member})
    assert api.call("getEnsemble", ensemble="open%20api")["members"][0]["ensemble"] == member
    assert "open api" in [entry["name"] for entry in api.call("listEnsembles")["ensembles"]]
    ensemble = api.call("cancelEnsemble", ensemble=member["ensemble_id"])
    assert ensemble["state_counts"] == {"cancelled": 1, "missing": 1}
    api.call("getEnsemble", ensemble="absent", expected_status=404)


def exercise_data_set(api: DocumentedApi) -> None:
    def upload_blob(content: bytes) -> str:
        sha256 = hashlib.sha256(content).hexdigest()
        api.call("uploadBlob", content, sha256=sha256)
        return sha256

    key = {"data_set": api.call("openDataSet", {"name": "openapi"})["data_set_id"]}
    blob = {"sha256": hashlib.sha256(b"a part").hexdigest(), "size_bytes": 6}
    content = {"sha256": upload_blob(json.dumps({"description": {}, "blobs": [blob]}).encode())}
    assert api.call("storeDataSetBlobs", {"blobs": [blob]}, **key)["missing"] == [blob["sha256"]]
    assert api.call("getUploadStatus", sha256=blob["sha256"]) == {"received_size_bytes": 0}
    upload_blob(b"a part")
    assert api.call("completeDataSet", content, **key)["missing"] == [blob["sha256"]]
    assert api.call("storeDataSetBlobs", {"blobs": [blob]}, **key)["missing"] == []
    assert api.call("completeDataSet", content, **key)["missing"] == []
    assert api.call("getDataSet", query={"blobs": 1}, data_set="openapi")["blobs"] == [blob]
    assert api.call("downloadDataSetBlob", sha256=blob["sha256"], **key) == b"a part"
    assert "openapi" in [entry["name"] for entry in api.call("listDataSets")["data_sets"]]
    api.call("deleteDataSet", **key)
    api.call("getDataSet", data_set="openapi", expected_status=404)


def exercise_token(api: DocumentedApi) -> None:
    body = {"name": "openapi", "secret": "ab" * 32}
    issued = api.call("issueToken", body)
    assert api.call("issueToken", body) == issued
    assert api.call("getToken", token="openapi") in api.call("listTokens")["tokens"]
    assert api.call("getIdentity") == {"role": "operator"}
    api.call("revokeToken", token=issued["token_id"])


def exercise_plugin_run(api):
    bundle = {"sha256": api.call("getRegisteredModel", model_name="cooling")["sha256"]}
    api.call("getRegisteredModel", model_name="absent", expected_status=400)
    job = {"steps": 8, "slices": 2, "model": {"name": "cooling"}, "model_bundle": bundle}
    (planned_job,) = api.call("planJobs", {"jobs": [job]}, query={"job": 1})["jobs"]
    run_id = api.submit_job("openapi-plugin", job)["run_id"]
    wait_until(lambda: api.call("getRun", run_id=run_id)["state"] == "complete", TIMEOUT_S)
    run = api.call("getRun", query={"job": 1}, run_id=run_id)
    assert run["model_description"] == planned_job["details"]["model_description"]
    assert api.call("getLogs", query={"slice": 1}, run_id=run_id)["state"] == "complete"
    assert api.call("attachModel", {"model_bundle": bundle}, run_id=run_id)["attached"]
    other_keys = {"model_bundle": {"sha256": "0" * 64}}
    api.call("attachModel", other_keys, run_id=run_id, expected_status=409)
    api.submit_job("openapi-other-plugin", job | other_keys, expected_status=400)


def exercise_delivery(cluster, store_directory):
    configure_stores(cluster, archive={"directory": str(store_directory)})
    api = DocumentedApi(cluster, cluster.get_token())
    run_id = api.submit_job("openapi-delivered", SMALL_JOB | {"deliver_to": "archive"})["run_id"]
    delivery = api.call("getDelivery", query={"wait_s": 60}, run_id=run_id)
    assert delivery["state"] == "delivered"
    assert api.call("getRun", query={"job": 1}, run_id=run_id)["delivery"] == delivery
    return api.successful_operations


def test_schemas_are_valid():
    for schema in DOCUMENT["components"]["schemas"].values():
        jsonschema.Draft202012Validator.check_schema(schema)


def test_every_operation_answers_as_documented(api, start_cluster, tmp_path):
    exercise_node_operations(api)
    exercise_complete_run(api)
    exercise_cancelled_run(api)
    exercise_ensemble(api)
    exercise_plugin_run(api)
    exercise_data_set(api)
    exercise_token(api)
    api.successful_operations |= exercise_delivery(start_cluster(3), tmp_path)
    assert api.successful_operations == OPERATIONS.keys()


@pytest.mark.parametrize(
    "key", ["steps", "slices", "tolerance", "retention_days", "solve_timeout_s"]
)
def test_value_outside_its_documented_range_is_refused(api, key):
    schema = DOCUMENT["components"]["schemas"]["Job"]["properties"][key]
    for value in (schema["minimum"] - 1, schema.get("maximum", 1e300) + 1):
        answer = api.submit_job("openapi-range", SMALL_JOB | {key: value}, expected_status=400)
        assert f"{key}=" in answer["error"]["message"]


@pytest.mark.parametrize(("input_count", "part_count"), [(32, 768), (33, 768), (32, 769)])
def test_document_and_node_have_the_same_limit_of_inputs(api, input_count, part_count):
    names = [f"input_{index}" for index in range(input_count)]
    names += [f"input_0.part{index + 1}" for index in range(part_count)]
    inputs = {name: {"shape": [1], "sha256": "0" * 64} for name in names}
    job = SMALL_JOB | {"model": {"inputs": inputs}}
    error = api.submit_job("openapi-inputs", job, expected_status=400)["error"]
    schema = DOCUMENT["components"]["schemas"]["Job"]["properties"]["model"]["properties"]["inputs"]
    assert ("at most" in error["message"]) == (len(inputs) > schema["maxProperties"])


def test_command_model_is_described_as_documented(api, cluster, tmp_path):
    model = {"environment": {"A": "b"}, "dt_s": 60, "start_date": "2000-01-01"}
    run_id = cluster.complete_run(write_counter_job(tmp_path / "job.toml", model, step_multiple=2))
    details = api.call("getRun", query={"job": 1}, run_id=run_id)
    assert details["state_shape"] == []
    resubmitted_run = api.submit_job(tmp_path.name, details["job"])
    assert resubmitted_run["problem_sha256"] == details["problem_sha256"]
    cluster.run("wait", resubmitted_run["run_id"])


def test_submission_without_its_input_blob_is_refused(api):
    inputs = {"initial_state": {"shape": [16 * 12 * 6], "sha256": "0" * 64}}
    job = SMALL_JOB | {"model": SMALL_JOB["model"] | {"inputs": inputs}}
    api.call("uploadBlob", b"other bytes", sha256="0" * 64, expected_status=400)
    api.submit_job("openapi-input", job, expected_status=400)


@pytest.mark.parametrize("token", [None, "wrong"])
def test_client_without_the_token_gets_nothing(cluster, api, make_job, token):
    run_id = cluster.complete_run(make_job())
    sha256 = cluster.get_accepted_events(run_id)[0]["sha256"]
    parameters = {"run_id": run_id, "sha256": sha256, "node_name": cluster.nodes[1]["name"]}
    parameters |= {"model_name": "cooling", "data_set": "forcing", "token": "alice"}
    parameters["ensemble"] = "study"
    public_operations = {key for key, value in OPERATIONS.items() if value[2].get("security") == []}
    assert public_operations == PUBLIC_OPERATIONS

    anonymous_api = DocumentedApi(cluster, token)
    answers = [
        anonymous_api.call(operation_id, {"mode": "removed"}, expected_status=401, **parameters)
        for operation_id in OPERATIONS.keys() - PUBLIC_OPERATIONS
    ]
    assert all(answer == answers[0] for answer in answers)
    assert anonymous_api.call("getHealth") == {"status": "ready"}
    assert api.call("getRun", run_id=run_id)["state"] == "complete"
    assert all(node["mode"] == "active" for node in api.call("getCluster")["nodes"])
