"""A run waits for a model's files that are mounted after its nodes start."""

import time

import pytest
from paused_run import PausedRun, write_flux_model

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
