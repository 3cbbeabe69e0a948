"""A model writes a cache in place, and is killed or has a concurrent reader."""

from concurrent.futures import ThreadPoolExecutor

from support.harness import read_state, wait_until
from support.model_builders import SLAB_JOB, make_slow_cache_header, write_slab_python_model
from support.scenarios import assert_promise, known_issue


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
