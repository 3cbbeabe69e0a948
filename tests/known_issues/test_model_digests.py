"""Changes that a model's digest and a job's fingerprint miss, or take for another model."""

import time

from paused_run import PausedRun, write_flux_model

from .support import RECOVERY_TIMEOUT_S, assert_promise, known_issue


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
