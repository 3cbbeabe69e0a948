"""What metrics and downloads report while nodes are isolated or copies are missing."""

import re

from support import faults
from support.harness import REPOSITORY, parse_node_indexes, wait_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    assert_promise,
    complete_on_node,
    fill_disk_until_noticed,
    send_until_acknowledged,
    submit_to_node,
    upload_job_input,
)


def test_documented_alert_fires_without_majority(start_cluster):
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    submit_to_node(cluster, 0, SLEEPING_JOB)
    faults.isolate_nodes(cluster, 0)
    cluster.wait_until_connected([0])
    alerts = (REPOSITORY / "docs/monitoring.md").read_text().split("| Alert |")[1]
    status, cluster_metrics = cluster.send_request(0, "GET", "/metrics/cluster")
    has_cluster_alert = (
        re.search(rb'state="unavailable"} [1-9]', cluster_metrics)
        if status == 200
        else re.search(r"parareal-cluster|absent\(|parareal_live_members|job=~", alerts)
    )
    is_ready = b"\nparareal_ready 1" in send_until_acknowledged(cluster, 0, "GET", "/metrics")
    assert_promise(has_cluster_alert or not is_ready, f"/metrics/cluster has status={status}")


def test_isolated_node_does_not_serve_deleted_run(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.install_link_proxies(cluster)
    run_id = complete_on_node(cluster, 0)
    event = cluster.get_accepted_events(run_id)[0]
    holder_index = parse_node_indexes(event["holders"])[0]
    faults.isolate_nodes(cluster, holder_index)
    cluster.make_client((holder_index + 1) % 3).run("delete", run_id)
    cluster.wait_until_connected([holder_index])
    response = cluster.send_request(
        holder_index, "GET", f"/v1/runs/{run_id}/blobs/{event['sha256']}"
    )
    assert_promise(response.status != 200, "the deleted run's slice is served")


def test_input_with_one_live_copy_is_degraded(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 2)
    fill_disk_until_noticed(cluster, 2)
    job, digest = upload_job_input(cluster, 0)
    run_id = complete_on_node(cluster, 0, job)
    assert 2 not in faults.find_copies(cluster, digest)

    def wait_for_metric(expected_count):
        line = f"\nparareal_cluster_degraded_inputs {expected_count}\n".encode()
        wait_until(lambda: line in send_until_acknowledged(cluster, 0, "GET", "/metrics/cluster"))

    wait_for_metric(0)
    cluster.kill_node(1)
    wait_for_metric(1)
    wait_until(lambda: cluster.get_status(run_id).get("degraded_input_count") == 1)
    cluster.start_nodes()
    wait_for_metric(0)


def test_record_with_a_retired_holder_is_degraded(start_cluster):
    """A record keeps two holders, so the retired one stays until another node joins."""
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)

    def wait_for_metric(expected_count):
        line = f"\nparareal_cluster_degraded_records {expected_count}\n".encode()
        wait_until(lambda: line in send_until_acknowledged(cluster, 0, "GET", "/metrics/cluster"))

    wait_for_metric(0)
    assert "retired_holder_count" not in cluster.get_status(run_id)
    cluster.run("cluster", "drain", "node-1", "--no-wait")  # Its new disk then gets no record.
    faults.replace_disks(cluster, 1)
    wait_for_metric(1)
    status = cluster.get_status(run_id)
    assert (status["record_holders"], status["retired_holder_count"]) == (["node-0"], 1)
    assert "record are on retired disks" in cluster.run("status", run_id).stdout
