"""The comparison of the initial state that a client perturbs with that of the nodes."""

import shutil

import numpy as np
import pytest
from support.harness import Client
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model

SALT_STATEMENT = 'config.add_variable("salt", {"y": 1000})'


@pytest.fixture
def start_client(start_cluster, model_directory, model_environment, make_job, tmp_path):
    """The function returns the client's copy of the model directory, and a function to submit."""

    def start_nodes(amplitude=None):
        cluster = start_cluster(2, environment=model_environment)
        client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
        perturbation = {"count": 1, "amplitude": amplitude or {"heat": 0.1}}
        job_path = make_job(**SLAB_JOB, ensemble={"perturbation": perturbation})

        def submit_job(exit_code=0, **variables):
            variables["PARAREAL_MODEL_DIRECTORY"] = client_directory
            client = Client(cluster.config_path, model_environment | variables)
            message = client.run("submit", job_path, exit_code=exit_code).stderr
            assert exit_code == 0 or "other data files" in message, message

        return client_directory, submit_job

    return start_nodes


def write_salt_model(directory, salt_expression, step_body="heat += 1"):
    members = f"""
    def get_initial_state(self):
        return {{"heat": np.full(2, 280.0), "salt": np.zeros(1000) + {salt_expression}}}
"""
    write_slab_python_model(directory, step_body, SALT_STATEMENT, members=members)


@pytest.mark.parametrize(
    "salt_expression",
    [
        'np.loadtxt(DIRECTORY / "initial.txt")',
        'np.loadtxt(subprocess.getoutput(f"cat {DIRECTORY}/initial.txt").split())',
    ],
    ids=["interpreter", "child_process"],
)
def test_one_outdated_initial_value_is_refused(start_client, model_directory, salt_expression):
    write_salt_model(model_directory, salt_expression)
    np.savetxt(model_directory / "initial.txt", np.zeros(1000))
    client_directory, submit_job = start_client()
    submit_job()
    np.savetxt(client_directory / "initial.txt", np.arange(1000) == 0)
    submit_job(exit_code=2)


@pytest.mark.parametrize("outdated_salt", [35, 1e-14])
def test_outdated_external_file_is_refused_without_a_probe(
    start_client, model_directory, outdated_salt
):
    write_salt_model(model_directory, 'np.loadtxt(f"{DIRECTORY}.txt")', step_body="1 / 0")
    model_directory.with_suffix(".txt").write_text("0")
    client_directory, submit_job = start_client()
    client_directory.with_suffix(".txt").write_text("0.0")
    submit_job()
    client_directory.with_suffix(".txt").write_text(str(outdated_salt))
    submit_job(exit_code=2)


@pytest.mark.parametrize(
    "salt_expression, file_name, template",
    [
        ('__import__("climatology").SALT', "climatology.py", "SALT = {}"),
        ('np.loadtxt(os.environ["HOME"] + "/.cache/salt.txt")', ".cache/salt.txt", "{}"),
    ],
    ids=["installed_module", "download_cache"],
)
def test_outdated_small_value_of_an_untraced_file_is_refused(
    start_client, model_directory, model_environment, tmp_path, salt_expression, file_name, template
):
    write_salt_model(model_directory, salt_expression)
    for host_name, salt in (("node", 1e-12), ("client", 1e-10)):
        (tmp_path / host_name / ".cache").mkdir(parents=True)
        (tmp_path / host_name / file_name).write_text(template.format(salt))
    model_environment.update(HOME=tmp_path / "node", PYTHONPATH=tmp_path / "node")
    _, submit_job = start_client()
    submit_job()
    submit_job(exit_code=2, HOME=tmp_path / "client", PYTHONPATH=tmp_path / "client")


def test_compiled_model_with_another_small_value_is_refused(start_client, model_directory):
    header = """
static int32_t write_small_values(void* instance, double* state) {
  state[0] = state[1] = getenv("VALUE") ? atof(getenv("VALUE")) : 0;
  return 0;
}
"""
    compile_slab_plugin(
        model_directory, header=header, members=".write_initial_state = write_small_values,"
    )
    _, submit_job = start_client(amplitude=0.1)
    submit_job()
    submit_job(exit_code=2, VALUE=2e-16)


def test_initial_state_may_write_a_log_that_it_opens_for_update(start_client, model_directory):
    members = """
    def get_initial_state(self):
        with open(DIRECTORY / "initial.log", "r+") as log_file:
            log_file.seek(0, os.SEEK_END)
            print(time.time(), file=log_file)
        return {"heat": np.ones(2)}
"""
    write_slab_python_model(model_directory, members=members)
    (model_directory / "initial.log").touch()
    _, submit_job = start_client()
    for _ in range(2):
        submit_job()


def test_random_initial_state_is_not_compared(start_client, model_directory):
    write_salt_model(model_directory, "np.random.rand(1000)")
    _, submit_job = start_client()
    submit_job()


def test_initial_state_may_come_from_a_cache(start_client, model_directory):
    header = """
def read_cache():
    if not (path := DIRECTORY / "cache.txt").exists():
        path.write_text(f"35 # {time.time()}")
    return np.loadtxt(path)
"""
    members = """
    def get_initial_state(self):
        return {"heat": np.full(2, read_cache())}
"""
    write_slab_python_model(model_directory, header=header, members=members)
    _, submit_job = start_client()
    for _ in range(2):
        submit_job()
