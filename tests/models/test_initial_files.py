"""Python models that read their initial state from a data file, unless the job gives one."""

import shutil

import pytest
from support.harness import Client, read_state
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model
from support.paused_run import PausedRun, write_flux_model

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


@pytest.mark.parametrize("is_read_by_constructor", [True, False])
def test_perturbation_needs_the_data_files_of_the_nodes(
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


def test_continuation_calls_the_constructor_once_per_process(
    start_cluster, model_directory, model_environment, make_job
):
    # As a Fortran module does when it allocates an array twice.
    write_model(model_directory, 'hasattr(Model, "work") and os.abort(); Model.work = []')
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.submit(make_job(**SLAB_JOB))
    cluster.run("wait", first_id)
    cluster.run("wait", cluster.submit(make_job(**SLAB_JOB, continue_from=first_id)))


def test_run_survives_deletion_of_its_initial_file(
    start_cluster, model_directory, model_environment, tmp_path
):
    write_flux_model(model_directory, "1", members=INITIAL_STATE_MEMBER)
    (model_directory / "initial.txt").write_text("0 0")
    run = PausedRun(start_cluster, model_environment, tmp_path)
    (model_directory / "initial.txt").unlink()
    run.assert_completion()


@pytest.mark.parametrize(
    "step_body, node_values, client_values",
    [
        pytest.param("heat[1:] += 1e-3 / np.diff(heat)", "1 2", "101 102", id="distinct_values"),
        pytest.param("heat += 1", "1 1e20 1e20", "101 1e20 1e20", id="fill_value"),
    ],
)
def test_perturbation_compares_the_sampled_values(
    start_cluster,
    model_directory,
    model_environment,
    make_job,
    tmp_path,
    step_body,
    node_values,
    client_values,
):
    header = "VALUE_COUNT = 64"
    members = """
    def __init__(self, config):
        config.add_variable("heat", {"x": VALUE_COUNT})

    def get_initial_state(self):
        return {"heat": np.resize(np.loadtxt(f"{DIRECTORY}.txt"), VALUE_COUNT)}
"""
    write_slab_python_model(model_directory, step_body, header=header, members=members)
    model_directory.with_suffix(".txt").write_text(node_values)
    cluster = start_cluster(2, environment=model_environment)
    client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
    client = Client(
        cluster.config_path, model_environment | {"PARAREAL_MODEL_DIRECTORY": client_directory}
    )
    job_path = make_job(**SLAB_JOB, ensemble={"perturbation": {"count": 2, "amplitude": 0.1}})
    client_directory.with_suffix(".txt").write_text(node_values)
    client.run("submit", job_path)
    client_directory.with_suffix(".txt").write_text(client_values)
    assert "other data files" in client.run("submit", job_path, exit_code=2).stderr


@pytest.mark.parametrize(
    "path_expression",
    [
        'DIRECTORY / "data" / "initial.txt"',
        'os.path.join(DIRECTORY, "data", "initial.txt")',
        'f"{DIRECTORY}/data/initial.txt"',
        "DIRECTORY / initial_path",
    ],
)
def test_continuation_finds_an_initial_file_that_the_source_or_job_names(
    start_cluster, model_directory, model_environment, make_job, path_expression
):
    init_body = (
        'initial_path = config.get_text("initial_path", "")'
        f'; config.get_input("initial_state") is None and np.loadtxt({path_expression})'
    )
    write_slab_python_model(model_directory, init_body=init_body)
    (model_directory / "data").mkdir()
    (model_directory / "data/initial.txt").write_text("1 1")
    cluster = start_cluster(2, environment=model_environment)
    job = SLAB_JOB | {"model": SLAB_JOB["model"] | {"initial_path": "data/initial.txt"}}
    cluster.complete_run(make_job(**job, continue_from=cluster.complete_run(make_job(**job))))


def test_outdated_variable_of_small_magnitude_is_refused(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    members = """
    def __init__(self, config):
        config.add_variable("heat", {"x": 64})
        config.add_variable("ozone", {"x": 64})

    def get_initial_state(self):
        ozone = np.full(64, np.loadtxt(f"{DIRECTORY}.txt"))
        return {"heat": np.linspace(1e5, 2e5, 64), "ozone": ozone}
"""
    write_slab_python_model(model_directory, members=members)
    model_directory.with_suffix(".txt").write_text("1e-9")
    cluster = start_cluster(2, environment=model_environment)
    client_directory = shutil.copytree(model_directory, tmp_path / "client-models")
    client_directory.with_suffix(".txt").write_text("1e-7")
    client = Client(
        cluster.config_path, model_environment | {"PARAREAL_MODEL_DIRECTORY": client_directory}
    )
    job_path = make_job(
        **SLAB_JOB, ensemble={"perturbation": {"count": 1, "amplitude": {"heat": 0.1}}}
    )
    assert "other data files" in client.run("submit", job_path, exit_code=2).stderr
    client_directory.with_suffix(".txt").write_text("1.000000000001e-9")
    client.run("submit", job_path)


def test_queued_run_is_verified_without_its_initial_state(
    start_cluster, model_directory, model_environment, make_job
):
    create_body = (
        'if (config->first_step_index > 0 && !config->get_input(config, "initial_state")) return 1;'
    )
    compile_slab_plugin(model_directory, create_body=create_body)
    cluster = start_cluster(2, environment=model_environment)
    first_id = cluster.submit_by_http(SLAB_JOB | {"cost": {"step_cost_us": 5e6, "mode": "sleep"}})
    run_id = cluster.submit(make_job(**SLAB_JOB, continue_from=first_id))
    assert "verified: 0 slices" in cluster.run("verify", run_id, "--partial").stdout
