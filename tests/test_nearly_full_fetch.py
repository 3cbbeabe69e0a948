"""Downloads through nodes that have no space for a state."""

import hashlib
import re
import shutil
import time

import faults
import parareal
import pytest
from harness import wait_until
from known_issues.support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    complete_on_node,
    has_exited,
    kill_nodes,
    start_command,
)


@pytest.mark.parametrize("client_kind", ["executable", "python"])
def test_fetch_ends_if_only_an_unlisted_node_can_recompute(start_cluster, tmp_path, client_kind):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, *range(5))
    run_id = complete_on_node(
        cluster, 0, TINY_JOB | {"slices": 1, "model": {"grid": [128, 64, 32]}}
    )
    digest = cluster.list_slices(run_id)[0]["sha256"]
    time.sleep(2 * RECOVERY_TIMEOUT_S)  # Unsaved blobs expire, which frees space.
    holder_indexes = faults.find_copies(cluster, digest)
    full_indexes = [index for index in range(5) if index not in holder_indexes][:-1]
    if len(holder_indexes) != 2:
        pytest.skip(f"{holder_indexes=}; expected two, whose loss leaves a majority")
    for index in full_indexes:
        metrics = cluster.send_request(index, "GET", "/metrics").body.decode()
        usable_bytes = float(re.search(r"\nparareal_free_disk_bytes (\S+)", metrics)[1])
        reserved_bytes = shutil.disk_usage(cluster.get_data_directory(index)).free - usable_bytes
        # A state has 2 MiB.
        faults.fill_disk(cluster, index, free_mib=round(reserved_bytes / faults.MIB) + 1)
    kill_nodes(cluster, *holder_indexes)
    client = cluster.make_client(*full_indexes)
    if client_kind == "python":
        run = parareal.Client(client.config_path, retry_timeout_s=5).get_run(run_id)
        ((_, state),) = run.iterate_states()
        assert hashlib.sha256(state).hexdigest() == digest
        return
    arguments = ("fetch", run_id, "--retry-timeout", 5, "--raw", tmp_path / "raw")
    with start_command(client, *arguments) as process:
        assert has_exited(process, 2 * RECOVERY_TIMEOUT_S), "fetch still waits"
        assert process.returncode == 0, process.communicate()


def test_full_cluster_serves_an_input_from_unlisted_record_holders(
    start_cluster, make_job, tmp_path
):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, *range(5))
    faults.fill_disk(cluster, 4)
    client = cluster.make_client(0)
    keys = {"steps": 4, "slices": 1, "tolerance": 0, "model": {"grid": [48, 47, 16]}}
    run_id = client.complete_run(
        make_job(**keys, continue_from=client.complete_run(make_job(**keys)))
    )
    for index in range(4):
        faults.fill_disk(cluster, index)
    wait_until(
        lambda: (
            not any(
                node["free_disk_bytes"]
                for node in cluster.send_request(4, "GET", "/v1/cluster").body["nodes"]
            )
        )
    )
    client = cluster.make_client(4)
    client.run("fetch", run_id, "--retry-timeout", 1, "--output", tmp_path / "result.nc")
    run = parareal.Client(client.config_path, retry_timeout_s=1).get_run(run_id)
    job = cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body["job"]
    digest = job["model"]["inputs"]["initial_state"]["sha256"]
    assert hashlib.sha256(run._download_input(digest)).hexdigest() == digest
