"""A model is killed while it writes a cache in place."""

from model_builders import SLAB_JOB, make_slow_cache_header, write_slab_python_model

from .support import assert_promise, known_issue


@known_issue("wrong-28")
def test_probe_lets_the_solver_complete_a_closed_external_cache(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "flux.txt"
    header = make_slow_cache_header(f'pathlib.Path("{path}")', is_kept_open=False)
    write_slab_python_model(model_directory, "heat += load_flux()", header=header)
    start_cluster(2, environment=model_environment).submit_by_http(SLAB_JOB)
    assert_promise(path.read_text() == "12", "the run reads an incomplete cache")
