"""Downloads through nodes that have no space for a state."""

import hashlib
import re
import shutil
import time

import parareal
import pytest
from support import faults
from support.harness import wait_until
from support.scenarios import (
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


def fill_disks(cluster, *node_indexes):
    for index in node_indexes:
        faults.fill_disk(cluster, index)

    def count_full_nodes():
        views = [cluster.send_request(index, "GET", "/v1/cluster").body for index in range(5)]
        return min(sum(node["free_disk_bytes"] == 0 for node in view["nodes"]) for view in views)

    full_count = len(list(cluster.directory.glob("*/mount/filler")))
    wait_until(lambda: count_full_nodes() == full_count)


def test_full_cluster_serves_an_input_from_unlisted_record_holders(
    start_cluster, make_job, tmp_path
):
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, *range(5))
    fill_disks(cluster, 0, 4)
    client = cluster.make_client(1)
    keys = {"steps": 4, "slices": 1, "tolerance": 0, "model": {"grid": [48, 47, 16]}}
    predecessor_id = client.complete_run(make_job(**keys))
    run_id = client.complete_run(make_job(**keys, continue_from=predecessor_id))
    digest = cluster.list_slices(predecessor_id)[0]["sha256"]
    fill_disks(cluster, 1, 2, 3)
    assert 4 not in faults.find_copies(cluster, digest)
    client = cluster.make_client(4)
    client.run("fetch", run_id, "--retry-timeout", 1, "--output", tmp_path / "result.nc")
    run = parareal.Client(client.config_path, retry_timeout_s=1).get_run(run_id)
    assert hashlib.sha256(run._download_input(digest)).hexdigest() == digest
    assert 4 not in faults.find_copies(cluster, digest)
