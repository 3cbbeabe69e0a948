"""Python models that read their initial state from a data file, unless the job gives one."""

import shutil

import pytest
from harness import Client, read_state
from model_builders import SLAB_JOB, write_slab_python_model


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


@pytest.mark.parametrize("is_read_by_constructor", [True, False])
def test_perturbation_needs_the_data_files_of_the_nodes(
    start_cluster, model_directory, model_environment, make_job, tmp_path, is_read_by_constructor
):
    write_model(model_directory)
    if not is_read_by_constructor:
        members = """
    def get_initial_state(self):
        return {"heat": np.loadtxt(DIRECTORY / "initial.txt")}
"""
        write_slab_python_model(model_directory, members=members)
    cluster = start_cluster(2, environment=model_environment)
    client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
    client = Client(
        cluster.config_path, model_environment | {"PARAREAL_MODEL_DIRECTORY": client_directory}
    )
    job_path = make_job(**SLAB_JOB, ensemble={"perturbation": {"count": 2, "amplitude": 0.1}})
    run_ids = client.run("submit", job_path, "--request-id", "night").stdout.split()
    client.run("wait", *run_ids)
    (client_directory / "initial.txt").write_text("5 5")
    assert "other data files" in client.run("submit", job_path, exit_code=2).stderr
    (client_directory / "initial.txt").write_text("1 1")
    (model_directory / "initial.txt").write_text("5 5")
    assert client.run("submit", job_path, "--request-id", "night").stdout.split() == run_ids
    assert "other data files" in client.run("submit", job_path, exit_code=2).stderr
    assert len(cluster.read_json("list")["runs"]) == 2


@pytest.mark.parametrize("init_body", ["pass", '(DIRECTORY / "grid.txt").read_text()'])
def test_continuation_need_not_read_the_initial_file(
    start_cluster, model_directory, model_environment, make_job, tmp_path, init_body
):
    write_model(model_directory, init_body)
    (model_directory / "grid.txt").write_text("1")
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    job_path = make_job(**SLAB_JOB, continue_from=first_id)
    keys = {"predecessor_run_id": first_id, "first_step": 8, "awaits_predecessor": True}
    for run_id in (cluster.submit(job_path), cluster.submit_by_http(SLAB_JOB | keys)):
        cluster.run("wait", run_id)
        cluster.run("fetch", run_id, "--raw", tmp_path / run_id)
        assert read_state(tmp_path / run_id / "slice_00003.f64")[0] == 17
    if init_body != "pass":
        (model_directory / "grid.txt").write_text("2")
        assert "was edited" in cluster.run("serial", job_path, "--step", 9, exit_code=None).stderr
