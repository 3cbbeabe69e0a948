"""A node with other model files than the rest leaves submissions to them."""

import numpy as np
import pytest
from harness import read_state
from model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model


def test_node_with_replaced_model_file_does_not_refuse_job_finally(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    other_directory = tmp_path / "other-models"
    compile_slab_plugin(model_directory)
    compile_slab_plugin(other_directory)
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.configure_node(2, model_directory=str(other_directory))
    cluster.start_nodes()
    compile_slab_plugin(other_directory, "state[0] -= step_count;")
    job_path = make_job(**SLAB_JOB)
    process = cluster.make_client(2).run("submit", job_path, "--retry-timeout", 1, exit_code=3)
    assert "restart the nodes" in process.stderr


@pytest.mark.parametrize("outdated_name", ["flux.f64", "seawater.py"])
def test_node_with_an_outdated_file_of_the_fingerprint_accepts_no_job(
    start_cluster, model_directory, model_environment, make_job, tmp_path, outdated_name
):
    def install_model(directory, data_flux=1.0, library_flux=1.0):
        init_body = 'self.flux = seawater.FLUX * np.memmap(DIRECTORY / "flux.f64", float)[0]'
        write_slab_python_model(directory, "heat += self.flux", init_body, "import seawater")
        np.array([data_flux]).tofile(directory / "flux.f64")
        (library_directory := directory.with_suffix(".packages")).mkdir()
        (library_directory / "seawater.py").write_text(f"FLUX = {library_flux}")
        return {"PYTHONPATH": library_directory}

    cluster = start_cluster(3, environment=model_environment | install_model(model_directory))
    other_directory = tmp_path / "other-models"
    fluxes = {"data_flux" if outdated_name == "flux.f64" else "library_flux": 100.0}
    cluster.kill_node(2)
    cluster.configure_node(2, model_directory=str(other_directory))
    cluster.start_node(2, install_model(other_directory, **fluxes))

    job_path = make_job(**SLAB_JOB)
    outdated_client = cluster.make_client(2)
    cluster.wait_until_connected()
    process = outdated_client.run("submit", job_path, "--retry-timeout", 1, exit_code=3)
    assert "2 of 3 compared nodes have other model files" in process.stderr
    assert outdated_name in process.stderr
    cluster.run("fetch", cluster.complete_run(job_path), "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == 8
