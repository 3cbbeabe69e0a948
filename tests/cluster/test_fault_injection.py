"""Each fault of faults.py reaches the nodes, so that no test with it passes vacuously."""

import datetime
import json

import pytest
from support import faults
from support.harness import Client, parse_node_indexes, read_state, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "--heartbeat-interval-ms", 200)


def test_disk_is_replaced_and_restored(cluster, make_job):
    first_slice = cluster.list_slices(cluster.complete_run(make_job(steps=8, slices=2)))[0]
    index = parse_node_indexes(first_slice["holders"])[0]
    cluster.stop_nodes()
    snapshot_directory = faults.snapshot_disk(cluster, index)
    faults.get_blob_path(cluster, index, first_slice["sha256"]).write_bytes(b"corrupt")
    assert index not in faults.find_copies(cluster, first_slice["sha256"])
    faults.restore_disk(cluster, index, snapshot_directory)
    assert index in faults.find_copies(cluster, first_slice["sha256"])
    cluster.start_nodes()
    marker_path = cluster.get_data_directory(index) / "marker"
    marker_path.touch()
    faults.replace_disks(cluster, index)
    assert not marker_path.exists()


def test_node_reports_its_filled_disk(cluster):
    def is_disk_full():
        return b"\nparareal_free_disk_bytes 0\n" in cluster.send_request(2, "GET", "/metrics").body

    faults.mount_small_disks(cluster, 2)
    assert faults.find_copies(cluster, cluster.upload_array([1.0], node_index=2)["sha256"]) == [2]
    assert not is_disk_full()
    faults.fill_disk(cluster, 2)
    wait_until(is_disk_full)


def test_restarted_node_is_isolated_and_reconnected(cluster):
    faults.install_link_proxies(cluster)
    cluster.kill_node(2)
    cluster.start_node(2)
    cluster.wait_until_connected()
    faults.isolate_nodes(cluster, 2)
    cluster.wait_until_connected([0, 1])
    cluster.wait_until_connected([2])
    faults.restore_links(cluster)
    cluster.wait_until_connected()


def test_node_logs_with_its_shifted_clock(cluster):
    cluster.kill_node(2)
    cluster.start_node(2, faults.make_clock_environment(cluster, offset_s=-10 * 86400))
    cluster.wait_until_connected()
    log_time = json.loads(cluster.read_log(2).splitlines()[-1])["time"]
    offset = datetime.datetime.now(datetime.UTC) - datetime.datetime.fromisoformat(log_time)
    assert offset.days == 10


@pytest.mark.parametrize("install_model", [compile_slab_plugin, write_slab_python_model])
def test_slab_model_counts_steps(
    install_model, model_directory, model_environment, make_job, tmp_path
):
    install_model(model_directory)
    Client(environment=model_environment).run(
        "serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw"
    )
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == SLAB_JOB["steps"]
