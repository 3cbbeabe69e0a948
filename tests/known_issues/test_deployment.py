"""The documented alerts."""

import re

import faults
from harness import REPOSITORY

from .support import (
    HEARTBEAT_OPTIONS,
    SLEEPING_JOB,
    assert_promise,
    known_issue,
    send_until_acknowledged,
    submit_to_node,
)


@known_issue("promise-6")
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
