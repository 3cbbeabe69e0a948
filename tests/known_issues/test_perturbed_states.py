"""Initial states that a client computes with other files than the nodes have."""

import shutil

import numpy as np
from support.harness import Client
from support.model_builders import SLAB_JOB, write_slab_python_model
from support.scenarios import assert_promise, known_issue


@known_issue("wrong-8")
def test_one_outdated_value_of_an_external_file_is_refused(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    members = """
    def get_initial_state(self):
        return {"heat": np.zeros(2), "salt": np.loadtxt(f"{DIRECTORY}.txt")}
"""
    write_slab_python_model(
        model_directory, init_body='config.add_variable("salt", {"y": 1000})', members=members
    )
    np.savetxt(model_directory.with_suffix(".txt"), np.zeros(1000))
    cluster = start_cluster(2, environment=model_environment)
    client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
    np.savetxt(client_directory.with_suffix(".txt"), np.arange(1000) == 0)
    client = Client(
        cluster.config_path, model_environment | {"PARAREAL_MODEL_DIRECTORY": client_directory}
    )
    job_path = make_job(
        **SLAB_JOB, ensemble={"perturbation": {"count": 1, "amplitude": {"heat": 0.1}}}
    )
    process = client.run("submit", job_path, exit_code=None)
    assert_promise(process.returncode != 0, "the member starts from the client's file")


@known_issue("wrong-8")
def test_variable_of_rounding_noise_is_accepted(
    start_cluster, model_directory, model_environment, make_job
):
    # $NOISE is the rounding error of this host's mathematical library.
    members = """
    def get_initial_state(self):
        noise = float(os.environ.get("NOISE", 1e-16))
        return {"heat": np.full(2, 280.0), "salt": np.full(4, noise)}
"""
    write_slab_python_model(
        model_directory, init_body='config.add_variable("salt", {"y": 4})', members=members
    )
    cluster = start_cluster(2, environment=model_environment)
    client = Client(cluster.config_path, model_environment | {"NOISE": 6e-14})
    job_path = make_job(
        **SLAB_JOB, ensemble={"perturbation": {"count": 1, "amplitude": {"heat": 0.1}}}
    )
    process = client.run("submit", job_path, exit_code=None)
    assert process.returncode == 0 or "other data files" in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("wrong-8")
def test_copies_of_the_initial_state_cache_need_no_extended_attributes(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    members = """
    def get_initial_state(self):
        return {"heat": np.full(2, np.loadtxt(DIRECTORY / "cache.txt"))}
"""
    write_slab_python_model(model_directory, members=members)
    # A file that the test writes equals the model's own on a file system without the attributes.
    (model_directory / "cache.txt").write_text("35 # created=01:00")
    cluster = start_cluster(2, environment=model_environment)
    client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
    (client_directory / "cache.txt").write_text("35 # created=02:00")
    client = Client(
        cluster.config_path, model_environment | {"PARAREAL_MODEL_DIRECTORY": client_directory}
    )
    job_path = make_job(**SLAB_JOB, ensemble={"perturbation": {"count": 1, "amplitude": 0.1}})
    process = client.run("submit", job_path, exit_code=None)
    assert process.returncode == 0 or "other data files" in process.stderr, process.stderr
    assert_promise(process.returncode == 0, process.stderr)
