"""Python models that read their initial state from a data file, unless the job gives one."""

import shutil

import pytest
from support.flux_model import read_values
from support.harness import Client, read_state
from support.model_builders import (
    SLAB_JOB,
    declare_files,
    write_slab_python_model,
)

INITIAL_STATE_MEMBER = """
    def get_initial_state(self):
        return {"heat": np.loadtxt(DIRECTORY / "initial.txt")}
"""


def write_model(model_directory, init_body="pass"):
    members = """
    def get_initial_state(self):
        return {"heat": self.state}
"""
    init_body += (
        '; state = config.get_input("initial_state")'
        '; self.state = np.loadtxt(DIRECTORY / "initial.txt") if state is None else state'
    )
    write_slab_python_model(model_directory, init_body=init_body, members=members)
    (model_directory / "initial.txt").write_text("1 1")
    (model_directory / "grid.txt").write_text("1")
    declare_files(model_directory, paths=["initial.txt", "grid.txt"])


@pytest.mark.parametrize("is_read_by_constructor", [True, False])
def test_perturbation_starts_from_the_initial_file_of_the_bundle(
    start_cluster, model_directory, model_environment, make_job, tmp_path, is_read_by_constructor
):
    write_model(model_directory)
    if not is_read_by_constructor:
        write_slab_python_model(model_directory, members=INITIAL_STATE_MEMBER)
    cluster = start_cluster(2, environment=model_environment)
    client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
    client = Client(
        cluster.config_path, model_environment | {"PARAREAL_MODEL_DIRECTORY": client_directory}
    )
    job_path = make_job(**SLAB_JOB, ensemble={"perturbation": {"count": 2, "amplitude": 0.1}})
    run_ids = client.run("submit", job_path, "--request-id", "night").stdout.split()
    client.run("wait", *run_ids)
    (model_directory / "initial.txt").write_text("9 9")
    assert client.run("submit", job_path, "--request-id", "night").stdout.split() == run_ids
    (client_directory / "initial.txt").write_text("5 5")
    client.run("run", job_path, "--raw", tmp_path / "raw")
    assert [round(value) for value in read_values(tmp_path / "raw")] == [7, 9, 11, 13] * 2


@pytest.mark.parametrize("init_body", ["pass", '(DIRECTORY / "grid.txt").read_text()'])
def test_continuation_survives_deletion_of_the_initial_file(
    start_cluster, model_directory, model_environment, make_job, tmp_path, init_body
):
    write_model(model_directory, init_body)
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    (model_directory / "initial.txt").unlink()
    job_path = make_job(**SLAB_JOB, continue_from=first_id)
    keys = {"predecessor_run_id": first_id, "first_step": 8, "awaits_predecessor": True}
    for run_id in (cluster.submit(job_path), cluster.submit_by_http(SLAB_JOB | keys)):
        cluster.run("wait", run_id)
        cluster.run("fetch", run_id, "--raw", tmp_path / run_id)
        assert read_state(tmp_path / run_id / "slice_00003.f64")[0] == 17


def test_continuation_calls_the_constructor_once_per_process(
    start_cluster, model_directory, model_environment, make_job
):
    # As a Fortran module does when it allocates an array twice.
    write_model(model_directory, 'hasattr(Model, "work") and os.abort(); Model.work = []')
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.submit(make_job(**SLAB_JOB))
    cluster.run("wait", first_id)
    cluster.run("wait", cluster.submit(make_job(**SLAB_JOB, continue_from=first_id)))
