"""A change affects only the runs that its selectors name, in the selected states."""

import uuid
from collections.abc import Callable
from pathlib import Path

import parareal
import pytest
from support.harness import BINARY_DIRECTORY, Cluster, poll_until, wait_until
from support.network import start_proxy
from support.queued_jobs import make_queued_job
from support.run_records import DAY_S, restart_with_keys
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, TINY_JOB, kill_nodes

JobFactory = Callable[..., Path]
ClusterFactory = Callable[..., Cluster]
ENSEMBLE = {"perturbation": {"count": 2, "amplitude": 0.01}}
pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")


@pytest.fixture
def name() -> str:
    return uuid.uuid4().hex


def connect_client(cluster: Cluster) -> parareal.Client:
    return parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")


@pytest.mark.parametrize("command", [["delete"], ["update", "--retention-days", "1"]])
def test_run_that_ends_after_the_list_stays_unchanged(
    cluster: Cluster, tmp_path: Path, name: str, command: list[str]
) -> None:
    run_id = cluster.submit_by_http(SLEEPING_JOB | {"name": name})
    cluster.run("hold", run_id)
    wait_until(lambda: cluster.read_json("list", "--name", name, "--state", "held")["runs"])

    def end_run_after_list(path: str, _: bytes) -> bool:
        if path == f"/v1/runs/{run_id}":
            cluster.run("cancel", run_id)
        return False

    with start_proxy(cluster, tmp_path, end_run_after_list) as client:
        process = client.run(*command, "--name", name, "--state", "held", exit_code=2)
    assert "its state is now cancelled; expected held" in process.stderr
    assert cluster.get_status(run_id)["control_version"] == 1


def test_python_and_http_state_the_expected_state(cluster: Cluster) -> None:
    run = connect_client(cluster).get_run(cluster.submit_by_http(SLEEPING_JOB))
    run.hold()
    for change in (run.delete, run.cancel, run.release):
        with pytest.raises(parareal.RefusedError, match="expected running or failed"):
            change(expected_state=["running", "failed"])
    for query in ("expected_state=", "expected_state=hold", "state=running"):
        assert cluster.send_request(0, "DELETE", f"/v1/runs/{run.run_id}?{query}").status == 400
    assert run.cancel(expected_state="queued").state == "cancelled"
    run.delete(expected_state="cancelled")
    assert "state" not in cluster.get_status(run.run_id)


def test_minority_of_seven_nodes_lists_nothing(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(7, *HEARTBEAT_OPTIONS)
    cluster.submit_by_http(SLEEPING_JOB)
    wait_until(lambda: cluster.send_request(0, "GET", "/v1/runs?brief=1").status == 200)
    kill_nodes(cluster, 3, 4, 5, 6)
    cluster.wait_until_connected([0, 1, 2])
    assert cluster.send_request(0, "GET", "/v1/runs?brief=1").status == 503


def test_ambiguous_and_empty_selectors_delete_nothing(
    cluster: Cluster, make_job: JobFactory, name: str
) -> None:
    client = connect_client(cluster)
    keys = {"name": name, "owner": name, "ensemble": ENSEMBLE}
    earlier = client.submit_ensemble(make_job(**TINY_JOB, **keys))
    earlier.wait_until_complete()
    later = client.submit_ensemble(make_job(**SLEEPING_JOB, **keys))
    later.cancel()
    for selectors in (
        ["--ensemble", name, "--state", "complete"],
        ["[]", "--owner", name],
        ["--owner", ""],
    ):
        cluster.run("delete", *selectors, exit_code=2)
    assert cluster.send_request(0, "GET", "/v1/ensembles/").status == 400
    assert cluster.send_request(0, "POST", "/v1/ensembles//cancel").status == 400
    assert len(client.list_runs(owner=name)) == 4
    cluster.run("delete", "--ensemble", later.ensemble_id, "--state", "cancelled")
    assert earlier.get_status().state == "complete"


def test_deleted_member_keeps_its_index(cluster: Cluster, make_job: JobFactory, name: str) -> None:
    client = connect_client(cluster)
    ensemble = client.submit_ensemble(make_job(**TINY_JOB, name=name, ensemble=ENSEMBLE))
    ensemble.wait_until_complete()
    first, second = ensemble
    first.delete()
    ensemble.update(priority="low")
    for handle in (ensemble, client.get_ensemble(name)):
        assert handle[1].run_id == second.run_id
        with pytest.raises(parareal.RefusedError, match="member_index=0"):
            handle[0].get_status()


def test_name_pattern_matches_code_points(cluster: Cluster, name: str) -> None:
    for initial in "ØÆ":
        cluster.submit_by_http(TINY_JOB | {"name": initial + name})
    runs = cluster.read_json("list", "--name", f"[ÅØ]*{name}")["runs"]
    assert [run["name"] for run in runs] == ["Ø" + name]


def test_expiry_waits_for_a_queued_continuation(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, max_started_runs=1)
    blocker_id = cluster.submit_by_http(SLEEPING_JOB)
    cluster.wait_for_state(blocker_id, "running")
    first_id = cluster.submit_by_http(TINY_JOB | {"retention_days": 0.5 / DAY_S})
    later_id = cluster.submit_by_http(make_queued_job(TINY_JOB, first_id))
    cluster.run("hold", later_id)
    cluster.run("cancel", blocker_id)

    def has_expired() -> bool:
        return cluster.send_request(0, "GET", f"/v1/runs/{first_id}").status == 404

    wait_until(lambda: has_expired() or cluster.get_status(first_id).get("state") == "complete")
    assert not poll_until(has_expired, 3)
    cluster.run("release", later_id)
    cluster.run("wait", later_id)
    wait_until(has_expired)


def test_deletion_by_state_includes_the_continuations_that_it_fails(
    start_cluster: ClusterFactory, make_job: JobFactory
) -> None:
    cluster = start_cluster(3)
    run_id = cluster.submit_by_http(SLEEPING_JOB)
    ensemble = {"perturbation": {"count": 100, "amplitude": 0.01}}
    cluster.run("submit", make_job(continue_from=run_id, ensemble=ensemble))
    cluster.run("delete", "--state", "queued,running")
    assert cluster.read_json("list")["runs"] == []


def test_ensemble_id_selects_the_members_of_all_owners(
    cluster: Cluster, make_job: JobFactory, name: str
) -> None:
    client = connect_client(cluster)
    ensemble = client.submit_ensemble(make_job(ensemble={"values": {"owner": [name, f"{name}-2"]}}))
    assert len(cluster.read_json_lines("wait", "--ensemble", ensemble.ensemble_id)) == 2
    ensemble.delete()
    assert client.list_runs(owner=name) == client.list_runs(owner=f"{name}-2") == []
