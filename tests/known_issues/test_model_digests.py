"""A change during a run that neither the model's digest nor the job's fingerprint covers."""

from paused_run import PausedRun, write_flux_model

from .support import assert_promise, known_issue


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
