"""A plug-in's global state, scratch files, working directory and exit reach no other solve."""

import subprocess

import netCDF4
import pytest
from support.harness import Client, is_process_running, read_state, wait_until, write_job
from support.model_builders import (
    C_NODE_HEADER,
    SLAB_JOB,
    compile_slab_plugin,
    declare_files,
    write_slab_python_model,
)

LOCAL_SOLVES = [["serial"], ["run", "--in-process"]]
# Aborts if another instance has used its TMPDIR, or the parent of that.
CLAIM_TMPDIR = """
  char path[4096];
  snprintf(path, sizeof(path), "%s/../restart", getenv("TMPDIR"));
  if (access(path, F_OK) == 0) abort();
  snprintf(path, sizeof(path), "%s/restart", getenv("TMPDIR"));
  if (fopen(path, "wx") == NULL) abort();"""
CACHED_RATE_HEADER = """
import functools

@functools.cache
def read_rate():
    return float((DIRECTORY / "rate.txt").read_text())
"""


@pytest.fixture
def job_path(tmp_path):
    return write_job(tmp_path / "job.toml", **SLAB_JOB)


@pytest.fixture
def client(model_environment, tmp_path):
    (tmp_path / "tmp").mkdir()
    return Client(environment=model_environment | {"TMPDIR": tmp_path / "tmp"})


def read_final_value(path, variable_name="state"):
    with netCDF4.Dataset(path) as dataset:
        return dataset[variable_name][-1, 0]


def test_each_instance_of_the_client_has_a_private_tmpdir(
    client, start_cluster, model_directory, model_environment, job_path, tmp_path
):
    compile_slab_plugin(model_directory, create_body=CLAIM_TMPDIR)
    client.config_path = start_cluster(
        2, environment=model_environment | {"TMPDIR": tmp_path}
    ).config_path
    run_id = client.complete_run(job_path)
    client.run("fetch", run_id, "--every", 1, "--parallel", 4, "--raw", tmp_path / "raw")
    values = [read_state(path)[0] for path in sorted((tmp_path / "raw").iterdir())]
    assert values[-8:] == list(range(1, 9))
    client.run("verify", run_id, "--recompute", "--serial", "--parallel", 4)
    for command in LOCAL_SOLVES:
        client.run(*command, job_path, "--raw", tmp_path / command[0])
    assert not list((tmp_path / "tmp").iterdir())


def test_worker_without_a_private_tmpdir_runs_no_model(
    start_cluster, model_directory, model_environment, tmp_path
):
    compile_slab_plugin(model_directory)
    cluster = start_cluster(2, environment=model_environment | {"TMPDIR": tmp_path / "absent"})
    response = cluster.post_job(SLAB_JOB)
    assert response.status == 503
    assert "TMPDIR" in response.body["error"]["message"]
    (tmp_path / "absent").mkdir()
    cluster.wait_for_state(
        wait_until(lambda: cluster.post_job(SLAB_JOB).body.get("run_id")), "complete"
    )


def test_regenerated_states_must_lead_to_the_saved_output(
    start_cluster, model_directory, model_environment, job_path, tmp_path
):
    fine_body = 'state[0] += step_count * (has_node_variable("SLAB_IS_FAULTY") ? 2 : 1);'
    compile_slab_plugin(model_directory, fine_body, header=C_NODE_HEADER)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.complete_run(job_path)
    client = Client(cluster.config_path, model_environment | {"SLAB_IS_FAULTY": 1})
    process = client.run("fetch", run_id, "--step", 3, "--raw", tmp_path / "raw", exit_code=1)
    assert "slice_index=1" in process.stderr
    assert not (tmp_path / "raw").exists()


def test_members_do_not_share_global_state(client, model_directory, tmp_path):
    compile_slab_plugin(
        model_directory,
        header="static double rate;",
        create_body="""const double value = config->get_number(config, "rate", 1, 1, 9);
                       if (rate == 0) rate = value;""",
        fine_body="state[0] += rate * step_count;",
    )
    ensemble = {"values": {"model": {"rate": [1, 3]}}}
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB, ensemble=ensemble)
    client.run("run", "--in-process", job_path, "--output", tmp_path)
    assert [read_final_value(path) for path in sorted(tmp_path.glob("*.nc"))] == [8, 24]


@pytest.mark.parametrize("command", [*LOCAL_SOLVES, ["run", "--nodes", 2]], ids=str)
def test_relative_output_ignores_the_models_working_directory(
    client, model_directory, job_path, tmp_path, command
):
    compile_slab_plugin(model_directory, create_body='if (chdir(getenv("TMPDIR"))) abort();')
    output = "job.nc" if command == ["serial"] else "."
    client.run(*command, job_path.name, "--output", output, "--raw", "raw", cwd=tmp_path)
    assert read_final_value(tmp_path / "job.nc") == 8
    assert len(list((tmp_path / "raw").rglob("*.f64"))) == 4


@pytest.mark.parametrize("options", [["--in-process"], ["--nodes", 2]], ids=str)
def test_python_model_may_cache_its_data(client, model_directory, job_path, tmp_path, options):
    (model_directory / "rate.txt").write_text("2")
    declare_files(model_directory, paths=["rate.txt"])
    write_slab_python_model(
        model_directory, "heat += self.rate", "self.rate = read_rate()", CACHED_RATE_HEADER
    )
    client.run("run", *options, job_path, "--output", tmp_path)
    assert read_final_value(tmp_path / "job.nc", "heat") == 16


@pytest.mark.parametrize("body_name", ["create_body", "fine_body"])
def test_exit_of_a_model_fails_the_command(client, model_directory, job_path, tmp_path, body_name):
    compile_slab_plugin(model_directory, **{body_name: "exit(0);"})
    commands = [[*command, "--raw", tmp_path / "raw"] for command in LOCAL_SOLVES]
    for command in [*commands, ["model", "check"]]:
        assert "the model exited with code 0" in client.run(*command, job_path, exit_code=1).stderr


def test_model_gets_neither_the_callers_thread_count_nor_its_input(
    client, model_directory, job_path, tmp_path
):
    create_body = """if (atoi(getenv("OMP_NUM_THREADS")) != 1 || getenv("OMP_THREAD_LIMIT") ||
                         getchar() != EOF) abort();"""
    compile_slab_plugin(model_directory, create_body=create_body)
    with job_path.open() as input_file:
        client.run("serial", job_path, "--step", 1, stdin=input_file)
    client.environment |= {"OMP_NUM_THREADS": 2, "OMP_THREAD_LIMIT": 2}
    client.run("serial", job_path, "--step", 1, stdin=subprocess.DEVNULL)


def test_crash_ends_the_command_although_a_forked_process_lives(
    client, model_directory, job_path, tmp_path
):
    # The forked process ends when the client removes TMPDIR.
    fine_body = """if (fork() != 0) abort();
                   while (access(getenv("TMPDIR"), F_OK) == 0) usleep(10000);
                   _exit(0);"""
    compile_slab_plugin(model_directory, fine_body)
    assert "died of signal 6" in client.run("serial", job_path, "--step", 1, exit_code=1).stderr


def test_unix_socket_fits_under_any_tmpdir(client, model_directory, job_path, tmp_path):
    init_body = "import multiprocessing; multiprocessing.Manager().shutdown()"
    write_slab_python_model(model_directory, init_body=init_body)
    client.environment["TMPDIR"] = tmp_path / ("x" * 120)
    client.environment["TMPDIR"].mkdir()
    client.run("run", job_path, "--nodes", 2, cwd=tmp_path)


def test_cancellation_kills_a_hung_constructor(
    start_cluster, model_environment, model_directory, tmp_path
):
    # The first constructor is that of the validation. Only the second one hangs.
    header = f"""
import fcntl

def hang_once_with_lock():
    with open("{tmp_path}/lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (marker_path := pathlib.Path("{tmp_path}/validated")).exists():
            marker_path.touch()
        elif not any(marker_path.parent.glob("*.pid")):
            marker_path.with_name(f"{{os.getpid()}}.pid").touch()
            time.sleep(1000)
"""
    write_slab_python_model(model_directory, init_body="hang_once_with_lock()", header=header)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB)
    pid = int(wait_until(lambda: next(tmp_path.glob("*.pid"), None)).stem)
    cluster.run("cancel", run_id)
    wait_until(lambda: not is_process_running(pid), 5)
    assert cluster.post_job(SLAB_JOB, timeout_s=15).status == 200


def test_slow_solver_delays_no_submission(start_cluster, model_environment, model_directory):
    compile_slab_plugin(model_directory, 'fopen("solver.log", "a"); sleep(20);')
    cluster = start_cluster(2, environment=model_environment)
    assert cluster.post_job(SLAB_JOB, timeout_s=15).status == 200
