"""Generated configurations, the Slurm script and the documented alerts."""

import re
import socket

import faults
from harness import REPOSITORY, TIMEOUT_S, start_daemon
from test_slurm_script import start_night

from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    SLEEPING_JOB,
    TINY_JOB,
    assert_promise,
    has_exited,
    known_issue,
    send_until_acknowledged,
    submit_to_node,
)


@known_issue("promise-11")
def test_listen_on_host_with_host_name_writes_valid_configuration(client, tmp_path):
    with (
        socket.create_server(("127.0.0.1", 0)) as first,
        socket.create_server(("127.0.0.1", 0)) as second,
    ):
        options = ["--port", first.getsockname()[1], "--api-port", second.getsockname()[1]]
    options += ["--directory", tmp_path, "--data-directory", "data", "--listen-on-host"]
    if client.run("cluster", "init", *options, "localhost", exit_code=None).returncode == 0:
        with start_daemon(tmp_path / "hosts/localhost/parareald.toml") as daemon:
            has_exited(daemon, RECOVERY_TIMEOUT_S)
            assert_promise(daemon.returncode != 2, "parareald refuses the configuration")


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


@known_issue("promise-11")
def test_slurm_night_runs_without_one_host(make_job, tmp_path):
    mocks = {
        "sinfo": 'for n in 1 2 3 4 5; do echo "host$n 127.0.0.9$n"; done',
        "srun": """while [ "$1" != bash ]; do shift; done
                   for n in 1 2 3 4; do SLURMD_NODENAME=host$n "$@" & done""",
        "scancel": ":",
    }
    # SECONDS shortens the script's timeout of 300 s for its nodes to 10 s.
    with start_night(
        tmp_path, mocks, [make_job(**TINY_JOB)], SLURM_JOB_NODELIST="host[1-5]", SECONDS="290"
    ) as process:
        assert_promise(process.wait(TIMEOUT_S) == 0, f"exit_code={process.returncode}")
