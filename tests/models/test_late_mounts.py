"""A run waits for a model's files that are mounted after its nodes start."""

import time

import pytest
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.paused_run import PausedRun, write_flux_model

MOUNT_DELAY_S = 40


@pytest.mark.parametrize("reader", ["constructor", "glob", "solver"])
def test_run_survives_late_mount_of_data_file(
    start_cluster, model_environment, model_directory, tmp_path, reader
):
    path = tmp_path / "flux.txt"
    path.write_text("1")
    (model_directory / "flux.txt").symlink_to(path)
    flux = 'np.loadtxt((DIRECTORY / "flux").with_suffix(".txt"))'
    if reader == "glob":
        flux = f'max(map(np.loadtxt, pathlib.Path("{tmp_path}").glob("flux*.txt")))'
    if reader == "solver":
        write_flux_model(model_directory, flux, first_step_index=0)
    else:
        write_flux_model(model_directory, init_body=f"self.flux = {flux}")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    run.cluster.stop_nodes()
    unmounted_path = path.rename(tmp_path / "unmounted")
    run.cluster.start_nodes()
    time.sleep(MOUNT_DELAY_S)
    unmounted_path.rename(path)
    run.assert_completion()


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
    run.assert_completion()


def test_refusal_that_names_no_missing_file_fails_the_run_after_a_restart(
    start_cluster, model_environment, model_directory, tmp_path
):
    path = tmp_path / "expired"
    create_body = (
        f'if (access("{path}", F_OK) == 0)'
        ' { config->report_error(config, "the license has expired"); return 1; }'
    )
    compile_slab_plugin(model_directory, create_body=create_body)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB | {"cost": {"step_cost_us": 5e6, "mode": "sleep"}})
    cluster.stop_nodes()
    path.touch()
    cluster.start_nodes()
    assert "license has expired" in cluster.wait_for_state(run_id, "failed")["error"]["message"]
