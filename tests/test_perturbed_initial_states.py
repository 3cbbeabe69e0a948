"""The comparison of the initial state that a client perturbs with that of the nodes."""

import shutil

import numpy as np
import pytest
from harness import Client
from model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model

SALT_STATEMENT = 'config.add_variable("salt", {"y": 1000})'
# $NOISE is the rounding error of this host's mathematical library.
NOISE_EXPRESSION = 'float(os.environ.get("NOISE", 0))'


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


def test_variable_of_rounding_noise_is_accepted_with_equal_files(start_client, model_directory):
    write_salt_model(model_directory, f'np.loadtxt(DIRECTORY / "initial.txt") + {NOISE_EXPRESSION}')
    (model_directory / "initial.txt").write_text("1e-16")
    _, submit_job = start_client()
    submit_job(NOISE=6e-14)
    submit_job(exit_code=2, NOISE=1e-6)


@pytest.mark.parametrize("reads_file", [False, True])
def test_compiled_model_has_rounding_noise_only_if_it_reads_no_file(
    start_client, model_directory, tmp_path, reads_file
):
    header = f"""
static int32_t write_noise(void* instance, double* state) {{
  state[0] = state[1] = getenv("NOISE") ? atof(getenv("NOISE")) : 0;
  FILE* file = fopen("{tmp_path}/initial.txt", "r");
  return file != NULL && (fgetc(file) == EOF || fclose(file) != 0);
}}
"""
    compile_slab_plugin(
        model_directory, header=header, members=".write_initial_state = write_noise,"
    )
    if reads_file:
        (tmp_path / "initial.txt").write_text("0")
    _, submit_job = start_client(amplitude=0.1)
    submit_job()
    submit_job(exit_code=2 if reads_file else 0, NOISE=2e-16)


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
