"""Batches, selectors, retries and failover of the command-line client."""

import pytest
from support.compute_nodes import list_members, start_compute_nodes
from support.harness import Client, format_toml, wait_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    known_issue,
)


@pytest.fixture
def job_keys():
    return TINY_JOB


@known_issue("promise-160")
def test_batch_with_an_unknown_store_creates_no_run(cluster, make_job):
    job_paths = [make_job(name="batch"), make_job(name="batch", deliver_to="archve")]
    assert "archve" in cluster.run("submit", *job_paths, exit_code=2).stderr
    run_ids = [run["run_id"] for run in cluster.read_json("list", "--name", "batch")["runs"]]
    assert_promise(not run_ids, run_ids)


@known_issue("promise-161")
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
    assert_promise(process.stdout.split() == [run_id], process.stderr)


@known_issue("promise-162")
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
    assert_promise(state == "queued", state)


@known_issue("promise-163")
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
        assert_promise(process.returncode == 0, process.stderr)


@known_issue("promise-164")
def test_prefix_of_a_deleted_run_does_not_stop_cancel(cluster, make_job):
    deleted_id, run_id = (cluster.submit(make_job(**SLEEPING_JOB)) for _ in range(2))
    cluster.run("delete", deleted_id)
    process = cluster.run("cancel", deleted_id[:8], run_id[:8], exit_code=None)
    state = cluster.get_status(run_id)["state"]
    cluster.run("delete", run_id)
    assert_promise(state == "cancelled", process.stderr)


@known_issue("promise-152")
def test_explicit_default_gives_the_same_job(cluster, make_job):
    run_id = cluster.read_json("submit", make_job(name="same"), "--request-id", "same")["run_id"]
    cluster.run("wait", run_id)
    job_path = make_job(name="same", keep_every_slices=1)
    process = cluster.run("submit", job_path, "--request-id", "same", exit_code=None)
    assert_promise(process.stdout.split() == [run_id], process.stderr)
