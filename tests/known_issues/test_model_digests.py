"""Changes that a model's digest and a job's fingerprint miss, or take for another model."""

import time

import numpy as np
from model_builders import SLAB_JOB, compile_library, write_slab_python_model
from paused_run import HEARTBEAT_OPTIONS, PausedRun, write_flux_model

from .support import RECOVERY_TIMEOUT_S, assert_promise, known_issue


@known_issue("wrong-10")
def test_installed_library_that_changes_only_later_steps_fails_the_run(
    start_cluster, model_environment, model_directory, tmp_path
):
    library_path = tmp_path / "site-packages/seawater.py"
    library_path.parent.mkdir()
    library_path.write_text("FLUX = 1")
    write_flux_model(model_directory, "seawater.FLUX", header="import seawater")
    run = PausedRun(
        start_cluster, model_environment | {"PYTHONPATH": library_path.parent}, tmp_path
    )
    run.cluster.stop_nodes()
    library_path.write_text("FLUX = 100")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@known_issue("wrong-10")
def test_file_that_constructors_child_process_reads_is_covered(
    start_cluster, model_environment, model_directory, tmp_path
):
    (model_directory / "flux.txt").write_text("1")
    init_body = 'self.flux = float(subprocess.check_output(["cat", DIRECTORY / "flux.txt"]))'
    write_flux_model(model_directory, init_body=init_body)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").write_text("100")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@known_issue("wrong-10")
def test_copies_of_a_cache_may_differ_in_their_timestamp(
    start_cluster, model_environment, model_directory, tmp_path
):
    header = """
import netCDF4

def read_cached_flux():
    if not (path := DIRECTORY / "cache.nc").exists():
        with netCDF4.Dataset(temporary_path := f"{path}.{os.getpid()}", "w") as cache:
            cache.flux, cache.history = 1, str(time.time())
        os.replace(temporary_path, path)
    with netCDF4.Dataset(path) as cache:
        return cache.flux
"""
    write_flux_model(model_directory, header=header, init_body="self.flux = read_cached_flux()")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    (model_directory / "cache.nc").unlink()  # As on a node with its own model directory.
    message, _ = run.finish_run()
    assert_promise(not message, message)


@known_issue("wrong-10")
def test_solver_may_store_a_cache_after_the_probed_steps(
    start_cluster, model_environment, model_directory, tmp_path
):
    write_flux_model(
        model_directory,
        '(CACHE_PATH.open("a").close() or 1)',
        header='CACHE_PATH = DIRECTORY / "weights.bin"',
        first_step_index=2,
        # The condition on PAUSE_PATH lets the run reach its pause.
        init_body='os.path.exists(os.environ["PAUSE_PATH"]) or CACHE_PATH.read_bytes()',
    )
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    message, _ = run.finish_run()
    assert_promise(not message, message)


@known_issue("wrong-10")
def test_file_of_initial_state_may_change_after_the_first_slice(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "analysis.txt"
    path.write_text("0 0")
    members = f'    def get_initial_state(self): return {{"heat": np.loadtxt("{path}")}}'
    write_flux_model(model_directory, "1", members=members)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    path.write_text("5 5")
    message, _ = run.finish_run()
    assert_promise(not message, message)


@known_issue("hang-20", is_race=True)
def test_run_survives_late_mount_of_constructors_file(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "flux.txt"
    path.write_text("1")
    (model_directory / "flux.txt").symlink_to(path)
    init_body = 'self.flux = np.loadtxt((DIRECTORY / "flux").with_suffix(".txt"))'
    write_flux_model(model_directory, init_body=init_body)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    unmounted_path = path.rename(tmp_path / "unmounted")
    run.cluster.start_nodes()
    time.sleep(RECOVERY_TIMEOUT_S)
    unmounted_path.rename(path)
    message, _ = run.finish_run()
    assert_promise(not message, message)


@known_issue("hang-20", is_race=True)
def test_run_survives_late_mount_of_data_subdirectory(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = model_directory / "slab.d/data/forcing.txt"
    path.parent.mkdir(parents=True)
    path.touch()
    write_flux_model(model_directory, "1")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    path.unlink()
    run.cluster.start_nodes()
    time.sleep(7)  # Twice the delay after which a run without its model ID fails.
    path.touch()
    message, _ = run.finish_run()
    assert_promise(not message, message)


@known_issue("wrong-10")
def test_library_that_constructor_loads_is_covered(
    start_cluster, model_environment, model_directory, tmp_path
):
    compile_library(model_directory / "libkernel.so", "int get_flux(void) { return 1; }")
    init_body = 'self.flux = np.ctypeslib.load_library("libkernel", DIRECTORY).get_flux()'
    write_flux_model(model_directory, init_body=init_body)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    compile_library(model_directory / "libkernel.so", "int get_flux(void) { return 100; }")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@known_issue("wrong-10")
def test_solver_may_store_a_cache_for_constructors(
    start_cluster, model_environment, model_directory
):
    write_slab_python_model(
        model_directory,
        'heat += 1; CACHE_PATH.exists() or CACHE_PATH.open("a").close()',
        init_body="CACHE_PATH.exists() and CACHE_PATH.read_bytes()",
        header='CACHE_PATH = DIRECTORY / "weights.bin"',
    )
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    status = cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "complete", "failed")
    assert_promise(status["state"] == "complete", status.get("error"))


# Only a worker that writes the new cache accepts it, and that worker may solve no saved slice.
@known_issue("wrong-10", is_race=True)
def test_source_of_existing_keyed_cache_is_covered(
    start_cluster, model_environment, model_directory, tmp_path
):
    header = """
def read_cached_flux():
    source_path = DIRECTORY / "flux.f64"
    cache_path = DIRECTORY / f"cache_{source_path.stat().st_mtime_ns}"
    if not cache_path.exists():
        np.memmap(source_path, float).tofile(temporary_path := f"{cache_path}.{os.getpid()}")
        os.replace(temporary_path, cache_path)
    return np.memmap(cache_path, float)[0]
"""
    source_path = model_directory / "flux.f64"
    np.array([1.0]).tofile(source_path)
    np.array([1.0]).tofile(model_directory / f"cache_{source_path.stat().st_mtime_ns}")
    write_flux_model(model_directory, header=header, init_body="self.flux = read_cached_flux()")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    np.array([100.0]).tofile(source_path)
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@known_issue("wrong-10")
def test_added_data_file_is_refused_although_the_constructor_writes_a_log(
    start_cluster, model_environment, model_directory, tmp_path
):
    np.array([1.0]).tofile(model_directory / "flux_1.f64")
    init_body = (
        '(DIRECTORY / "model.log").open("a").close();'
        ' self.flux = np.memmap(max(DIRECTORY.glob("flux_*.f64")), float)[0]'
    )
    write_flux_model(model_directory, init_body=init_body)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    np.array([100.0]).tofile(model_directory / "flux_2.f64")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")
