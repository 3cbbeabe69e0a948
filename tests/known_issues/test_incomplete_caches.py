"""A model writes a cache in place, and is killed or has a concurrent reader."""

from concurrent.futures import ThreadPoolExecutor

from support.harness import is_process_running, poll_until, read_state, wait_until
from support.model_builders import SLAB_JOB, make_slow_cache_header, write_slab_python_model
from support.scenarios import assert_promise, known_issue


@known_issue("wrong-28")
def test_probe_lets_the_solver_complete_a_closed_external_cache(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "flux.txt"
    header = make_slow_cache_header(f'pathlib.Path("{path}")', is_kept_open=False)
    write_slab_python_model(model_directory, "heat += load_flux()", header=header)
    start_cluster(2, environment=model_environment).submit_by_http(SLAB_JOB)
    assert_promise(path.read_text() == "12", "the run reads an incomplete cache")


@known_issue("wrong-28", is_race=True)
def test_worker_does_not_read_a_cache_that_another_is_writing(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "flux.txt"
    header = make_slow_cache_header(f'pathlib.Path("{path}")')
    write_slab_python_model(model_directory, "heat += self.flux", "self.flux = load_flux()", header)
    cluster = start_cluster(2, environment=model_environment)
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.submit_by_http, SLAB_JOB)
        wait_until(lambda: path.exists() and path.read_text())
        run_id = cluster.submit_by_http(SLAB_JOB)
        if cluster.wait_for_state(run_id, "complete", "failed")["state"] == "complete":
            cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
            heat = read_state(tmp_path / "raw/slice_00003.f64")[0]
            assert_promise(heat == 8 * 12, f"the run ends with {heat=}")


@known_issue("wrong-28")
def test_cancellation_kills_a_hung_constructor(
    start_cluster, model_environment, model_directory, tmp_path
):
    # The first constructor is that of the validation.
    header = f"""
def hang_after_validation():
    if not (marker_path := pathlib.Path("{tmp_path}/validated")).exists():
        return marker_path.touch()
    pathlib.Path(f"{tmp_path}/{{os.getpid()}}.pid").touch()
    time.sleep(1000)
"""
    write_slab_python_model(model_directory, "heat += 1", "hang_after_validation()", header)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB)
    pid = int(wait_until(lambda: next(tmp_path.glob("*.pid"), None)).stem)
    cluster.run("cancel", run_id)
    has_exited = poll_until(lambda: not is_process_running(pid), 5)
    assert_promise(has_exited, "the constructor runs, and keeps its locks, 5 s after `cancel`")
