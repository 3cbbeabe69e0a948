"""Python models that read their initial state from a data file, unless the job gives one."""

import shutil

from harness import Client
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


def test_perturbation_needs_the_data_files_of_the_nodes(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    write_model(model_directory)
    cluster = start_cluster(2, environment=model_environment)
    client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
    client = Client(
        cluster.config_path, model_environment | {"PARAREAL_MODEL_DIRECTORY": client_directory}
    )
    job_path = make_job(**SLAB_JOB, ensemble={"perturbation": {"count": 2, "amplitude": 0.1}})
    client.run("wait", *client.run("submit", job_path).stdout.split())
    (client_directory / "initial.txt").write_text("5 5")
    assert "other data files" in client.run("submit", job_path, exit_code=2).stderr
    assert len(cluster.read_json("list")["runs"]) == 2
