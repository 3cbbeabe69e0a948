"""The names, progress and order of delivered objects."""

import re
import tempfile
import time
from pathlib import Path

import pytest
from support import faults
from support.command_models import COUNTER_MODEL, COUNTER_SCRIPT, write_counter_job
from support.harness import parse_node_indexes, poll_until, wait_until, write_job
from support.memory_bucket import start_memory_bucket
from support.scenarios import TINY_JOB, start_command
from support.stores import PACED_JOB, configure_stores, get_delivery, wait_for_delivery
from support.zarr_results import open_zarr

LATEX_MODEL = r"""
import numpy as np

class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("\\theta", {"x": 4}, units="K")

    def get_initial_state(self):
        return {"\\theta": np.ones(4)}

    def advance_fine(self, state, first_step_index, step_count):
        return state
"""


@pytest.fixture
def store_directory(tmp_path):
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


@pytest.fixture
def cluster(start_cluster, store_directory, model_environment):
    cluster = start_cluster(3, environment=model_environment)
    return configure_stores(cluster, archive={"directory": str(store_directory)})


def test_zarr_has_a_variable_whose_name_has_a_backslash(cluster, model_directory, tmp_path):
    (model_directory / "heat.model.py").write_text(LATEX_MODEL)
    keys = {"steps": 4, "slices": 2, "tolerance": 0, "model": {"name": "heat"}}
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **keys, deliver_to="archive"))
    names = list(open_zarr(wait_for_delivery(cluster, run_id, "delivered")["url"]).data_vars)
    assert any(name.endswith("theta") for name in names), names


@pytest.mark.parametrize("is_held", [False, True])
def test_last_slice_of_a_cancelled_run_is_described_after_its_state(
    start_cluster, tmp_path, is_held
):
    with start_memory_bucket() as bucket:
        cluster = configure_stores(start_cluster(3), archive=bucket.store)
        keys = {"steps": 1000, "slices": 1000, "keep_every_slices": 1000, "deliver_to": "archive"}
        cost = {"step_cost_us": 200_000, "mode": "sleep"}
        run_id = cluster.submit(write_counter_job(tmp_path / "job.toml", cost=cost, **keys))
        cluster.wait_for_slices(run_id, 2)
        late_keys = []

        def record_late_state(request):
            directory, separator, _ = request.key.partition("/state/")
            if (
                request.method == "PUT"
                and separator
                and f"{directory}/slice.json" in bucket.objects
            ):
                late_keys.append(request.key)

        bucket.intercept_request = record_late_state
        if is_held:
            cluster.run("hold", run_id)
            time.sleep(3)
        slice_count = cluster.get_status(run_id)["accepted_count"]
        wait_for_delivery(cluster, run_id, "pending", slice_count)
        cluster.run("cancel", run_id)
        slice_count = wait_for_delivery(cluster, run_id, "delivered")["slice_count"]
        assert any(f"slice_{slice_count - 1:05}/state/" in key for key in bucket.objects)
        assert not late_keys, late_keys


def test_delivered_slice_count_never_goes_back(cluster, tmp_path):
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **PACED_JOB, deliver_to="archive"))
    slice_count = wait_for_delivery(cluster, run_id, "pending", min_slice_count=3)["slice_count"]
    holder_index, other_index, _ = parse_node_indexes(cluster.get_status(run_id)["record_holders"])
    cluster.kill_node(holder_index)
    wait_until(lambda: "state" in cluster.get_status(run_id, other_index))
    delivery = get_delivery(cluster, run_id, other_index)
    assert delivery["slice_count"] >= slice_count, delivery


def test_wait_sees_a_delivery_that_follows_the_retention(cluster, store_directory, tmp_path):
    store_directory.rmdir()
    job_path = write_job(tmp_path / "job.toml", deliver_to="archive", retention_days=1 / 86400)
    with start_command(cluster, "wait", cluster.complete_run(job_path), "--delivered") as process:
        time.sleep(3)
        store_directory.mkdir()
        _, stderr = process.communicate(timeout=60)
    assert process.returncode == 0, stderr


def test_memory_of_a_delivery_does_not_grow_with_its_files(start_cluster, tmp_path):
    """At over 268 bytes per file, a million files exceed the daemon's 256 MiB."""
    file_count, slice_count = 1000, 25
    script = f"""{COUNTER_SCRIPT}index=0
while [ $index != {file_count} ]; do echo > tile_{"x" * 70}_$index; index=$((index + 1)); done
"""
    model = {"state": [*COUNTER_MODEL["state"], {"write": "tile_*"}]}

    def measure_delivery_bytes(count):
        keys = {"steps": count, "slices": count, "deliver_to": f"archive/{'x' * 200}"}
        run_id = cluster.submit(write_counter_job(tmp_path / "job.toml", model, script, **keys))
        cluster.run("wait", run_id, "--delivered")
        status = Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text()
        return 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])

    with tempfile.TemporaryDirectory(dir="/dev/shm") as store_directory:
        cluster = start_cluster(3)
        cluster.stop_nodes()
        cluster.configure_node(0, stores={"archive": {"directory": store_directory}})
        cluster.start_nodes()
        base_bytes = measure_delivery_bytes(2)
        bytes_per_file = (measure_delivery_bytes(slice_count) - base_bytes) / (
            file_count * slice_count
        )
    assert bytes_per_file <= 268, bytes_per_file


def test_run_without_a_delivering_node_is_counted_as_failing(cluster, tmp_path):
    cluster.stop_nodes()
    for index in (1, 2):
        cluster.configure_node(index, stores={})
    cluster.start_nodes()
    run_id = cluster.submit(write_job(tmp_path / "job.toml", **PACED_JOB, deliver_to="archive"))
    cluster.kill_node(0)
    wait_for_delivery(cluster, run_id, "retrying", node_index=1)

    def is_counted():
        texts = [
            cluster.send_request(index, "GET", path).body
            for index in (1, 2)
            for path in ("/metrics", "/metrics/cluster")
        ]
        return re.search(rb"(?m)^parareal_delivery_failing_runs\S* [1-9]", b"\n".join(texts))

    assert poll_until(is_counted, 30), "parareal_delivery_failing_runs is 0"


def test_node_without_space_for_a_state_passes_its_deliveries_on(start_cluster, tmp_path):
    cluster = configure_stores(start_cluster(3), archive={"directory": str(tmp_path)})
    faults.mount_small_disks(cluster, 0)
    faults.limit_blob_space(cluster, 0, 6)
    # A state has over 8 MiB.
    job = TINY_JOB | {"steps": 2, "slices": 2, "model": {"grid": [128, 128, 32]}}
    job |= {"deliver_to": "archive"}
    run_ids = [cluster.submit_by_http(job, f"run-{index}", node_index=1) for index in range(6)]
    for run_id in run_ids:
        wait_for_delivery(cluster, run_id, "delivered", node_index=1)


@pytest.mark.parametrize("output", [{}, {"means": 12, "sampling": 1}], ids=["states", "mean"])
def test_node_with_space_for_several_states_delivers_a_larger_run(start_cluster, tmp_path, output):
    cluster = start_cluster(3, "--heartbeat-interval-ms", 100)
    store_directory = tmp_path / "store"
    cluster.kill_node(0)
    cluster.configure_node(0, stores={"archive": {"directory": str(store_directory)}})
    cluster.start_nodes()
    cluster.run("cluster", "drain", "node-0")  # So that the other nodes have all copies.
    # A state has 4 MiB. The store is absent until the run is complete.
    job = TINY_JOB | {"steps": 12, "slices": 12, "model": {"grid": [128, 128, 32]}}
    job |= {"deliver_to": "archive"} | ({"output": output} if output else {})
    run_id = cluster.submit_by_http(job, node_index=1)
    cluster.wait_for_state(run_id, "complete", node_index=1)
    cluster.run("cluster", "resume", "node-0")
    faults.mount_small_disks(cluster, 0)
    faults.limit_blob_space(cluster, 0, 40)
    store_directory.mkdir()
    wait_for_delivery(cluster, run_id, "delivered")
