"""Requests that create a record while one of three nodes is down."""

from pathlib import Path

from support.data_sets import StartCluster, import_forcing, write_forcing
from support.scenarios import HEARTBEAT_OPTIONS, SLEEPING_JOB, submit_to_node


def test_retry_token_and_data_set_need_no_denial_of_their_ids(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = submit_to_node(cluster, 0, SLEEPING_JOB)
    cluster.run("cancel", run_id)
    cluster.run("token", "issue", "first")
    cluster.run("token", "revoke", "first")
    cluster.kill_node(2)
    cluster.wait_until_connected([0, 1])

    assert cluster.run("retry", run_id).stdout == cluster.run("retry", run_id).stdout
    for name in ("first", "second"):
        cluster.run("token", "issue", name)
    cluster.run("token", "issue", "second", exit_code=2)
    write_forcing(tmp_path, day_count=4)
    assert import_forcing(cluster, tmp_path)["state"] == "complete"
