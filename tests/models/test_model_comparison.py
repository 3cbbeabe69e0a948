"""The comparison of model files with nodes that are slow, broken or busy."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from support import faults
from support.harness import Client, wait_until
from support.model_builders import SLAB_JOB, write_slab_python_model
from support.paused_run import HEARTBEAT_OPTIONS

# Each import runs the statements of the file beside the node's model directory.
IMPORT_HOOK_HEADER = 'exec(DIRECTORY.with_suffix(".hook").read_text())'
FLUX_SUM_STATEMENT = (
    'self.flux = sum(np.memmap(path, float)[0] for path in DIRECTORY.glob("*.f64"))'
)


@pytest.fixture
def start_with_import_hooks(start_cluster, model_environment, tmp_path):
    """The function returns a cluster, and each node's model directory."""

    def start_nodes(node_count, init_body=""):
        directories = [tmp_path / f"models-{index}" for index in range(node_count)]
        cluster = start_cluster(node_count, *HEARTBEAT_OPTIONS, environment=model_environment)
        cluster.stop_nodes()
        for node_index, directory in enumerate(directories):
            write_slab_python_model(directory, init_body=init_body, header=IMPORT_HOOK_HEADER)
            set_import_hook(directory, "")
            cluster.configure_node(node_index, model_directory=str(directory))
        cluster.start_nodes()
        cluster.wait_until_connected()
        return cluster, directories

    return start_nodes


def set_import_hook(directory, statements):
    directory.with_suffix(".hook").write_text(statements)


@pytest.mark.parametrize("is_updated", [True, False])
def test_slow_nodes_are_awaited(start_with_import_hooks, is_updated):
    cluster, directories = start_with_import_hooks(3)
    for directory in directories[1:]:
        set_import_hook(directory, "time.sleep(11)")  # Over 40 heartbeat intervals.
        if is_updated:
            (directory / "slab.d").mkdir()
            (directory / "slab.d/river.txt").write_text("1")
    status, body = cluster.post_job(SLAB_JOB)
    if is_updated:
        assert status == 503 and "other model files" in str(body), body
    else:
        assert status == 200, body


def test_half_of_the_nodes_must_load_the_model(start_with_import_hooks):
    cluster, directories = start_with_import_hooks(3)
    for directory in directories[1:]:
        set_import_hook(directory, "raise OSError")
    status, body = cluster.post_job(SLAB_JOB)
    assert status == 503 and "only 1 of 3 live nodes have confirmed" in str(body), body
    set_import_hook(directories[1], "")
    cluster.submit_by_http(SLAB_JOB)


def test_one_broken_node_of_two_does_not_block_submissions(start_with_import_hooks):
    cluster, directories = start_with_import_hooks(2)
    set_import_hook(directories[1], "raise OSError")
    cluster.submit_by_http(SLAB_JOB)


def test_restarted_node_is_asked_again(start_with_import_hooks, tmp_path):
    cluster, directories = start_with_import_hooks(2, FLUX_SUM_STATEMENT)
    for flux, directory in enumerate(directories):
        np.array([flux], float).tofile(directory / "flux.f64")
    marker_path = tmp_path / "imported"
    set_import_hook(directories[1], f"open('{marker_path}', 'w'); time.sleep(60)")
    with ThreadPoolExecutor() as executor:
        response = executor.submit(cluster.post_job, SLAB_JOB)
        wait_until(marker_path.exists)
        set_import_hook(directories[1], "")
        cluster.kill_node(1)
        cluster.start_node(1)
        status, body = response.result()
    # A slow restart leaves no majority, which is 503.
    assert status == 503 or (status == 409 and "flux.f64" in str(body)), body


def test_slow_constructor_reveals_a_missing_data_file(start_with_import_hooks):
    init_body = f"{FLUX_SUM_STATEMENT}; time.sleep(6 * self.flux)"
    cluster, directories = start_with_import_hooks(3, init_body)
    for directory in directories[1:]:
        np.ones(1).tofile(directory / "flux.f64")
    status, body = cluster.post_job(SLAB_JOB)
    assert status == 503 and "flux.f64" in str(body), body


def test_missing_data_file_is_found_if_only_the_validating_node_has_the_input(
    start_with_import_hooks,
):
    cluster, directories = start_with_import_hooks(3, FLUX_SUM_STATEMENT)
    for directory in directories[1:]:
        np.ones(1).tofile(directory / "flux.f64")

    def post_job(value):
        inputs = {"initial_state": cluster.upload_array([value, value])}
        return cluster.post_job(SLAB_JOB | {"model": {"name": "slab", "inputs": inputs}})

    status, body = post_job(1)
    assert status == 503 and "flux.f64" in str(body), body
    np.ones(1).tofile(directories[0] / "flux.f64")
    (directories[0] / "unread.txt").touch()
    status, body = post_job(2)
    assert status == 200, body


@pytest.mark.parametrize("has_data_file, expected_status", [(False, 503), (True, 200)])
def test_node_that_cannot_fetch_the_input_confirms_nothing(
    start_with_import_hooks, has_data_file, expected_status
):
    cluster, directories = start_with_import_hooks(3, FLUX_SUM_STATEMENT)
    for directory in directories if has_data_file else directories[1:]:
        np.ones(1).tofile(directory / "flux.f64")
    (directories[0] / "unread.txt").touch()  # The compared nodes must run the constructor.
    faults.mount_small_disks(cluster, 1)
    faults.fill_disk(cluster, 1)
    metric = b"\nparareal_free_disk_bytes 0\n"
    wait_until(lambda: metric in cluster.send_request(1, "GET", "/metrics").body)
    cluster.wait_until_connected()
    inputs = {"initial_state": cluster.upload_array([0, 0])}
    status, body = cluster.post_job(SLAB_JOB | {"model": {"name": "slab", "inputs": inputs}})
    assert status == expected_status and (has_data_file or "flux.f64" in str(body)), body


def test_stored_input_needs_no_free_space(start_with_import_hooks):
    cluster, directories = start_with_import_hooks(3, 'config.get_input("archive")')
    (directories[0] / "unread.txt").touch()  # The compared nodes must run the constructor.
    faults.mount_small_disks(cluster, 1, 2, size_mib=400)
    cluster.wait_until_connected()
    archive = np.zeros(2 << 20)
    for node_index in range(3):
        inputs = {"archive": cluster.upload_array(archive, node_index)}
    for node_index in (1, 2):
        faults.limit_blob_space(cluster, node_index, free_mib=24)  # Under twice the archive.
    inputs["initial_state"] = cluster.upload_array([3, 4])
    status, body = cluster.post_job(SLAB_JOB | {"model": {"name": "slab", "inputs": inputs}})
    assert status == 200, body


@pytest.mark.parametrize(
    "own_fluxes, other_fluxes, expected_status",
    [
        pytest.param({"2026.f64": 100}, {"2027.f64": 1}, 503, id="substitute"),
        pytest.param({"1.f64": 1, "2.f64": 100}, {"1.f64": 1}, 503, id="obsolete_file"),
        pytest.param({"host-0.f64": 1}, {"host-1.f64": 1}, 200, id="equal_bytes"),
    ],
)
def test_node_that_reads_other_data_files_accepts_no_job(
    start_with_import_hooks, own_fluxes, other_fluxes, expected_status
):
    cluster, directories = start_with_import_hooks(3, FLUX_SUM_STATEMENT)
    for directory, fluxes in zip(directories, [own_fluxes] + 2 * [other_fluxes], strict=True):
        for name, flux in fluxes.items():
            np.array([flux], float).tofile(directory / name)
    status, body = cluster.post_job(SLAB_JOB)
    assert status == expected_status, body
    assert status == 200 or "other model files" in str(body), body


def test_node_with_an_outdated_cache_accepts_no_job(
    start_with_import_hooks, model_environment, make_job, tmp_path
):
    try:
        os.setxattr(tmp_path, "user.test", b"")
    except OSError as error:
        pytest.skip(f"{tmp_path} has no extended attributes: {error}")
    init_body = (
        '(path := DIRECTORY / "cache.f64").exists()'
        ' or np.append(np.memmap(DIRECTORY / "flux.f64", float), time.time()).tofile(path)'
        "; self.flux = np.memmap(path, float)[0]"
    )
    cluster, directories = start_with_import_hooks(3, init_body)

    def fill_cache(directory, flux):
        np.array([flux], float).tofile(directory / "flux.f64")
        (directory / "cache.f64").unlink(missing_ok=True)
        client = Client(environment=model_environment | {"PARAREAL_MODEL_DIRECTORY": directory})
        client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / f"{directory.name}-{flux}")

    for directory, flux in zip(directories, [100, 1, 1], strict=True):
        fill_cache(directory, flux)
    np.ones(1).tofile(directories[0] / "flux.f64")
    status, body = cluster.post_job(SLAB_JOB)
    assert status == 503 and "cache.f64" in str(body), body
    fill_cache(directories[0], 1)
    cluster.submit_by_http(SLAB_JOB)


def test_node_runs_two_comparisons_of_a_model_at_a_time(start_with_import_hooks, tmp_path):
    job_count = 8
    cluster, directories = start_with_import_hooks(2)
    log_paths = [tmp_path / f"imports-{index}" for index in range(2)]
    for directory, log_path in zip(directories, log_paths, strict=True):
        log_path.touch()
        statements = f"""
with open("{log_path}", "a") as log_file: log_file.write("x")
while DIRECTORY.with_suffix(".paused").exists(): time.sleep(0.01)
"""
        set_import_hook(directory, statements)
    (pause_path := directories[1].with_suffix(".paused")).touch()
    with ThreadPoolExecutor(job_count) as executor:
        run_ids = executor.map(cluster.submit_by_http, [SLAB_JOB] * job_count)
        try:
            wait_until(lambda: len(log_paths[0].read_text()) >= job_count)
            wait_until(lambda: len(log_paths[1].read_text()) >= 2)
            time.sleep(1)
            assert len(log_paths[1].read_text()) == 2
        finally:
            pause_path.unlink()
        assert len(set(run_ids)) == job_count
