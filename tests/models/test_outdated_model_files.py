"""A node with other model files than the rest leaves submissions to them."""

import shutil
import signal
import time

import numpy as np
import pytest
from support.harness import read_state, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model
from support.paused_run import HEARTBEAT_OPTIONS, PYTHON_HEADER

FLUX_EXPRESSION = 'np.memmap(DIRECTORY / "flux.f64", float)[0]'


def test_node_with_replaced_model_file_does_not_refuse_job_finally(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    other_directory = tmp_path / "other-models"
    compile_slab_plugin(model_directory)
    compile_slab_plugin(other_directory)
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.configure_node(2, model_directory=str(other_directory))
    cluster.start_nodes()
    compile_slab_plugin(other_directory, "state[0] -= step_count;")
    job_path = make_job(**SLAB_JOB)
    process = cluster.make_client(2).run("submit", job_path, "--retry-timeout", 1, exit_code=3)
    assert "restart the nodes" in process.stderr


@pytest.mark.parametrize("outdated_name", ["flux.f64", "seawater.py"])
def test_node_with_an_outdated_file_of_the_fingerprint_accepts_no_job(
    start_cluster, model_directory, model_environment, make_job, tmp_path, outdated_name
):
    def install_model(directory, data_flux=1.0, library_flux=1.0):
        init_body = 'self.flux = seawater.FLUX * np.memmap(DIRECTORY / "flux.f64", float)[0]'
        write_slab_python_model(directory, "heat += self.flux", init_body, "import seawater")
        np.array([data_flux]).tofile(directory / "flux.f64")
        (library_directory := directory.with_suffix(".packages")).mkdir()
        (library_directory / "seawater.py").write_text(f"FLUX = {library_flux}")
        return {"PYTHONPATH": library_directory}

    cluster = start_cluster(3, environment=model_environment | install_model(model_directory))
    other_directory = tmp_path / "other-models"
    fluxes = {"data_flux" if outdated_name == "flux.f64" else "library_flux": 100.0}
    cluster.kill_node(2)
    cluster.configure_node(2, model_directory=str(other_directory))
    cluster.start_node(2, install_model(other_directory, **fluxes))

    job_path = make_job(**SLAB_JOB)
    outdated_client = cluster.make_client(2)
    cluster.wait_until_connected()
    process = outdated_client.run("submit", job_path, "--retry-timeout", 1, exit_code=3)
    assert "2 of 3 compared nodes have other model files" in process.stderr
    assert outdated_name in process.stderr
    cluster.run("fetch", cluster.complete_run(job_path), "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == 8


@pytest.fixture
def start_with_model_copies(start_cluster, model_environment, model_directory, tmp_path):
    """The function returns a cluster, and each node's copy of the model directory."""

    def start_nodes(node_count):
        cluster = start_cluster(node_count, *HEARTBEAT_OPTIONS, environment=model_environment)
        cluster.stop_nodes()
        directories = [tmp_path / f"models-{index}" for index in range(node_count)]
        for node_index, directory in enumerate(directories):
            shutil.copytree(model_directory, directory)
            cluster.configure_node(node_index, model_directory=str(directory))
            cluster.start_node(node_index)
        cluster.wait_until_connected()
        return cluster, directories

    return start_nodes


def write_model_with_data_file(directory):
    write_slab_python_model(directory, "heat += self.flux", f"self.flux = {FLUX_EXPRESSION}")
    np.array([1.0]).tofile(directory / "flux.f64")


@pytest.mark.parametrize("mount_path", ["slab.d", "slab.d/forcing"])
def test_node_whose_mount_failed_accepts_no_job(
    start_with_model_copies, model_directory, mount_path
):
    compile_slab_plugin(model_directory)
    (model_directory / mount_path).mkdir(parents=True)
    cluster, directories = start_with_model_copies(3)
    for directory in directories[:2]:
        (directory / mount_path / "river.txt").write_text("1")

    def count_mounted_nodes():
        members = cluster.send_request(0, "GET", "/v1/cluster")[1]["nodes"]
        return sum(member["models"] != members[2]["models"] for member in members)

    wait_until(lambda: count_mounted_nodes() == 2)
    run_id = cluster.submit_by_http(SLAB_JOB)
    cluster.wait_for_state(run_id, "complete", node_index=2)
    status, body = cluster.post_job(SLAB_JOB, node_index=2)
    assert status == 503 and "has mounted slab.d/" in str(body), body


def test_majority_of_all_nodes_decides_which_data_file_is_current(
    start_with_model_copies, model_directory
):
    write_model_with_data_file(model_directory)
    cluster, directories = start_with_model_copies(7)
    # Any five nodes include three consecutive ones.
    for first_index in range(7):
        for node_index, directory in enumerate(directories):
            is_outdated = (node_index - first_index) % 7 < 3
            np.array([100.0 if is_outdated else 1.0]).tofile(directory / "flux.f64")
        status, body = cluster.post_job(SLAB_JOB, node_index=first_index)
        assert status == 503 and "flux.f64" in str(body), body
        cluster.run("cancel", cluster.submit_by_http(SLAB_JOB, node_index=(first_index + 3) % 7))


def test_comparison_does_not_await_a_paused_node(start_with_model_copies, model_directory):
    write_model_with_data_file(model_directory)
    cluster, directories = start_with_model_copies(4)
    np.array([100.0]).tofile(directories[2] / "flux.f64")
    cluster.signal_node(3, signal.SIGSTOP)
    start_time = time.monotonic()
    cluster.submit_by_http(SLAB_JOB)
    duration_s = time.monotonic() - start_time
    cluster.signal_node(3, signal.SIGCONT)
    assert duration_s < 10  # The comparison's timeout.


def test_outdated_node_neither_decides_nor_fails_queued_continuations(
    start_with_model_copies, model_directory, make_job, tmp_path
):
    (pause_path := tmp_path / "paused").touch()
    header = f'os.environ["PAUSE_PATH"] = "{pause_path}"' + PYTHON_HEADER
    step_body = "wait_until_resumed(step_index % 8); heat += self.flux"
    # The predecessor reads no file, so the outdated node keeps taking work.
    init_body = f'self.flux = {FLUX_EXPRESSION} if config.get_boolean("is_forced", False) else 1'
    write_slab_python_model(model_directory, step_body, init_body, header)
    np.array([1.0]).tofile(model_directory / "flux.f64")
    cluster, directories = start_with_model_copies(3)
    np.array([100.0]).tofile(directories[2] / "flux.f64")
    job = SLAB_JOB | {"model": {"name": "slab", "is_forced": True}}
    job_path = make_job(**job, continue_from=cluster.submit_by_http(SLAB_JOB))
    run_ids = [cluster.submit(job_path) for _ in range(6)]
    pause_path.unlink()
    for run_id in run_ids:
        status = cluster.wait_for_state(run_id, "complete", "failed")
        assert status["state"] == "complete", status["error"]
        cluster.run("fetch", run_id, "--raw", tmp_path / run_id)
        assert read_state(tmp_path / run_id / "slice_00003.f64")[0] == 16


@pytest.mark.parametrize(("matching_count", "expected_state"), [(1, "complete"), (0, "failed")])
def test_outdated_nodes_fail_queued_continuations_only_if_no_node_matches(
    start_with_model_copies, model_directory, make_job, tmp_path, matching_count, expected_state
):
    (pause_path := tmp_path / "paused").touch()
    header = f'os.environ["PAUSE_PATH"] = "{pause_path}"' + PYTHON_HEADER
    step_body = "wait_until_resumed(step_index % 8); heat += self.flux"
    init_body = f'self.flux = {FLUX_EXPRESSION} if config.get_boolean("is_forced", False) else 1'
    write_slab_python_model(model_directory, step_body, init_body, header)
    np.array([1.0]).tofile(model_directory / "flux.f64")
    cluster, directories = start_with_model_copies(6)
    job = SLAB_JOB | {"model": {"name": "slab", "is_forced": True}}
    job_path = make_job(**job, continue_from=cluster.submit_by_http(SLAB_JOB))
    run_ids = [cluster.submit(job_path) for _ in range(8)]
    for directory in directories[matching_count:]:
        (directory / "flux.f64").unlink()
    pause_path.unlink()
    for run_id in run_ids:
        status = cluster.wait_for_state(run_id, "complete", "failed")
        assert status["state"] == expected_state, status.get("error")


def test_tie_is_not_final_while_a_node_is_down(start_with_model_copies, model_directory):
    write_model_with_data_file(model_directory)
    cluster, directories = start_with_model_copies(3)
    np.array([100.0]).tofile(directories[2] / "flux.f64")
    cluster.kill_node(1)
    for node_index in (0, 2):
        status, body = cluster.post_job(SLAB_JOB, node_index=node_index)
        assert status == 503 and "1 of 2 compared nodes" in str(body), body


@pytest.mark.parametrize("initial_name", [".gitkeep", "river.txt"])
def test_node_that_missed_an_update_of_running_nodes_accepts_no_job(
    start_cluster, model_environment, model_directory, tmp_path, initial_name
):
    other_directory = tmp_path / "other-models"
    for directory in (model_directory, other_directory):
        write_slab_python_model(directory)
        (directory / "slab.d").mkdir()
        (directory / "slab.d" / initial_name).touch()
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.configure_node(2, model_directory=str(other_directory))
    cluster.start_nodes()
    cluster.wait_until_connected()
    (model_directory / "slab.d/river.txt").write_text("1")
    status, body = cluster.post_job(SLAB_JOB, node_index=2)
    assert status == 503 and "other model files" in str(body), body


def test_outdated_nodes_do_not_fail_a_run_while_a_matching_node_is_untried(
    start_with_model_copies, model_directory, tmp_path
):
    (pause_path := tmp_path / "paused").touch()
    header = f'os.environ["PAUSE_PATH"] = "{pause_path}"' + PYTHON_HEADER
    step_body = "wait_until_resumed(step_index); heat += self.flux"
    write_slab_python_model(model_directory, step_body, f"self.flux = {FLUX_EXPRESSION}", header)
    np.array([1.0]).tofile(model_directory / "flux.f64")
    cluster, directories = start_with_model_copies(6)
    run_id = cluster.submit_by_http(SLAB_JOB | {"steps": 24, "slices": 12})
    cluster.stop_nodes()
    for directory in directories[1:]:
        np.array([100.0]).tofile(directory / "flux.f64")
    pause_path.unlink()
    cluster.start_nodes()
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert status["state"] == "complete", status["error"]


def test_nodes_that_skip_a_missing_data_file_do_not_fail_a_run(
    start_with_model_copies, model_directory, tmp_path
):
    (pause_path := tmp_path / "paused").touch()
    header = f'os.environ["PAUSE_PATH"] = "{pause_path}"' + PYTHON_HEADER
    step_body = "wait_until_resumed(step_index); heat += self.flux"
    init_body = 'self.flux = sum(np.loadtxt(path) for path in DIRECTORY.glob("*.txt"))'
    write_slab_python_model(model_directory, step_body, init_body, header)
    (model_directory / "flux.txt").write_text("1")
    cluster, directories = start_with_model_copies(6)
    run_id = cluster.submit_by_http(SLAB_JOB | {"steps": 24, "slices": 12})
    cluster.stop_nodes()
    for directory in directories[1:]:
        (directory / "flux.txt").unlink()
    pause_path.unlink()
    cluster.start_nodes()
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert status["state"] == "complete", status["error"]
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00011.f64")[0] == 24


@pytest.mark.parametrize("read_function", ["np.memmap", "np.fromfile"])
def test_node_that_lacks_a_data_file_accepts_no_job(
    start_with_model_copies, model_directory, read_function
):
    init_body = (
        f'self.flux = sum({read_function}(path, float)[0] for path in DIRECTORY.glob("*.f64"))'
    )
    write_slab_python_model(model_directory, "heat += self.flux", init_body)
    cluster, directories = start_with_model_copies(3)
    for directory in directories[:2]:
        np.ones(1).tofile(directory / "flux.f64")
    status, body = cluster.post_job(SLAB_JOB, node_index=2)
    assert status == 503 and "flux.f64" in str(body), body
    cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "complete")

    np.ones(1).tofile(directories[2] / "flux.f64")
    for directory in directories[:2]:
        (directory / "unread.txt").touch()
    cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB, node_index=2), "complete")
