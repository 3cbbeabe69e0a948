"""Neither validation nor a cancellation interrupts a model that slowly writes its cache."""

import shutil
import time

import pytest
from support.harness import read_state, wait_until
from support.model_builders import SLAB_JOB, make_slow_cache_header, write_slab_python_model


@pytest.mark.parametrize(
    "path_expression, is_kept_open",
    [('DIRECTORY / "flux.txt"', False), ('DIRECTORY.parent / "flux.txt"', True)],
    ids=["model_directory", "external"],
)
def test_probe_lets_the_solver_complete_its_cache(
    start_cluster, model_environment, model_directory, tmp_path, path_expression, is_kept_open
):
    header = make_slow_cache_header(path_expression, is_kept_open)
    write_slab_python_model(model_directory, "heat += load_flux()", header=header)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB)
    cluster.wait_for_state(run_id, "complete")
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == 8 * 12


def test_probe_interrupts_a_solver_that_writes_only_temporary_files(
    start_cluster, model_environment, model_directory
):
    write_slab_python_model(
        model_directory,
        'file = open(os.environ["TMPDIR"] + "/state.txt", "w"); time.sleep(600)',
        init_body='self.log_file = open(DIRECTORY / "model.log", "a")',
    )
    cluster = start_cluster(2, environment=model_environment)
    start_time = time.monotonic()
    cluster.submit_by_http(SLAB_JOB)
    assert time.monotonic() - start_time < 60


def test_comparison_lets_the_constructor_complete_its_cache(
    start_cluster, model_environment, model_directory, tmp_path
):
    header = make_slow_cache_header('DIRECTORY / "flux.txt"')
    write_slab_python_model(model_directory, init_body="load_flux()", header=header)
    other_directory = shutil.copytree(model_directory, tmp_path / "other-models")
    (model_directory / "flux.txt").write_text("12")
    cluster = start_cluster(2, environment=model_environment)
    cluster.kill_node(1)
    cluster.configure_node(1, model_directory=str(other_directory))
    cluster.start_nodes()
    cluster.wait_until_connected()
    cluster.submit_by_http(SLAB_JOB)
    assert (other_directory / "flux.txt").read_text() == "12"


def test_cancellation_lets_the_constructor_release_its_lock(
    start_cluster, model_environment, model_directory, tmp_path
):
    # The first constructor is that of the validation.
    header = f"""
def hold_lock():
    if not (marker_path := pathlib.Path("{tmp_path}/validated")).exists():
        return marker_path.touch()
    (lock_path := pathlib.Path(f"{tmp_path}/{{os.getpid()}}.lock")).mkdir()
    while not os.path.exists("{tmp_path}/cancelled"):
        time.sleep(0.01)
    lock_path.rmdir()
"""
    write_slab_python_model(model_directory, "heat += 1", "hold_lock()", header)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB)
    wait_until(lambda: list(tmp_path.glob("*.lock")))
    cluster.run("cancel", run_id)
    time.sleep(2)  # For the node to cancel its tasks.
    (tmp_path / "cancelled").touch()
    wait_until(lambda: not list(tmp_path.glob("*.lock")), timeout_s=20)
