"""Changes that a model's digest and a job's fingerprint miss."""

from paused_run import PausedRun, write_flux_model

from .support import assert_promise, known_issue


@known_issue("wrong-10")
def test_external_data_file_that_changes_only_later_steps_fails_the_run(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "flux.txt"
    path.write_text("1")
    write_flux_model(model_directory, f'np.loadtxt("{path}")')
    run = PausedRun(start_cluster, model_environment, tmp_path)
    path.write_text("100")
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")
