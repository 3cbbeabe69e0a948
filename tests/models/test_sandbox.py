"""A model sees its bundle, its inputs and a private scratch directory, and nothing else."""

import json
import socket

import pytest
from support.flux_model import fetch_values, read_values
from support.harness import Client, is_process_running, wait_until
from support.isolation import parametrize_isolation, requires_namespaces
from support.model_builders import (
    SLAB_JOB,
    compile_library,
    compile_slab_plugin,
    declare_files,
    list_descendant_ids,
    write_script,
    write_slab_python_model,
)

HINT = "programs or python_packages in slab.bundle.toml"
SLOW_JOB = SLAB_JOB | {"cost": {"mode": "sleep", "step_cost_us": 250_000}}
SURVEY_HEADER = """
import json, socket

def survey_sandbox(key_path, port):
    with socket.socket() as connection:
        can_connect = connection.connect_ex(("127.0.0.1", port)) == 0
    processes = list(pathlib.Path("/proc").glob("[0-9]*"))
    descriptors = [path for path in pathlib.Path("/proc/self/fd").iterdir() if path.exists()]
    print("survey:", json.dumps({
        "has_key": os.path.exists(key_path),
        "can_connect": can_connect,
        "has_secret": "SECRET" in os.environ,
        "process_count": len(processes),
        "files": sorted({path for path in map(os.readlink, descriptors) if path.startswith("/")}),
        "writable": [p for p in ("/", "/usr", "/model", "/tmp") if os.access(p, os.W_OK)],
    }))
"""


@pytest.fixture
def isolation():
    return "namespace"


@pytest.fixture
def client(model_environment):
    return Client(environment=model_environment)


@requires_namespaces
def test_model_has_no_credential_network_variable_or_descriptor(
    start_cluster, model_directory, model_environment, make_job
):
    cluster = start_cluster(2, environment=model_environment | {"SECRET": 1})
    job_path = make_job(**SLAB_JOB)
    with socket.create_server(("127.0.0.1", 0)) as server, job_path.open() as file:
        arguments = f'"{cluster.directory}/cluster.key", {server.getsockname()[1]}'
        write_slab_python_model(model_directory, f"survey_sandbox({arguments})", "", SURVEY_HEADER)
        cluster.complete_run(job_path)
        serial = cluster.run("serial", job_path, "--step", 1, pass_fds=[file.fileno()])
    for output in (serial.stderr, cluster.read_log(0) + cluster.read_log(1)):
        assert json.JSONDecoder().raw_decode(output[output.index('{"has_key"') :])[0] == {
            "has_key": False,
            "can_connect": False,
            "has_secret": False,
            "process_count": 2,
            "files": [
                "/dev/null",
                "/memfd:parareal-state (deleted)",
                "/memfd:parareal-transfer (deleted)",
            ],
            "writable": ["/tmp"],
        }


def write_reading_model(model_directory, reader, path):
    """Each step adds the number in the file `path`."""
    open_file = f'FILE* file = fopen("{path}", "r");'
    read_file = 'if (fscanf(file, "%lf", &flux) != 1) abort(); fclose(file);'
    add_flux = "state[0] += flux * step_count;"
    if reader == "python_constructor":
        init_body = f'self.flux = np.loadtxt("{path}")'
        write_slab_python_model(model_directory, "heat += self.flux", init_body)
    elif reader == "python_later_step":
        step_body = f'heat += np.loadtxt("{path}") if step_index >= 4 else 3'
        write_slab_python_model(model_directory, step_body)
    elif reader == "create":
        check = 'if (!file) return config->report_error(config, "cannot read flux.txt"), 1;'
        create_body = open_file + check + read_file
        compile_slab_plugin(model_directory, add_flux, create_body, "static double flux;")
    else:
        fine_body = open_file + 'if (!file) perror("flux.txt"), exit(2);' + read_file + add_flux
        compile_slab_plugin(model_directory, fine_body, header="static double flux;")


@requires_namespaces
@pytest.mark.parametrize("reader", ["python_constructor", "python_later_step", "create", "exit"])
def test_undeclared_file_fails_everywhere_until_it_is_declared(
    start_cluster, model_directory, model_environment, make_job, tmp_path, reader
):
    (path := tmp_path / "flux.txt").write_text("3")
    write_reading_model(model_directory, reader, path)
    cluster = start_cluster(2, "--heartbeat-interval-ms", 250, environment=model_environment)
    job_path = make_job(**SLAB_JOB)
    for command in (["serial"], ["run", "--in-process"], ["run"]):
        process = cluster.run(*command, job_path, "--raw", tmp_path / "raw", exit_code=None)
        assert process.returncode in (1, 2)
        assert "flux.txt" in process.stderr + process.stdout
        assert HINT in process.stderr + process.stdout

    declare_files(model_directory, paths=[str(path)])
    run_id = cluster.submit(make_job(**SLOW_JOB))
    # As if the nodes restarted before a file system is mounted.
    cluster.stop_nodes()
    path.unlink()
    cluster.start_nodes()
    assert fetch_values(cluster, run_id, tmp_path) == [6, 12, 18, 24]


@parametrize_isolation
def test_file_beside_the_model_needs_a_declaration(client, model_directory, make_job, tmp_path):
    (model_directory / "rate.txt").write_text("3")
    write_slab_python_model(
        model_directory, "heat += RATE", header='RATE = np.loadtxt(DIRECTORY / "rate.txt")'
    )
    arguments = ["serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw"]
    message = client.run(*arguments, exit_code=2).stderr
    assert "rate.txt" in message
    assert HINT in message
    declare_files(model_directory, paths=["rate.txt"])
    client.run(*arguments)
    assert read_values(tmp_path / "raw")[-1] == 24


def write_dependencies(model_directory, directory, flux):
    """Writes each kind of file that a model can use, so that it gives `flux`."""
    for path in (model_directory / "slab.d/flux.txt", directory / "flux.txt"):
        path.parent.mkdir(exist_ok=True)
        path.write_text(str(flux))
    write_script(directory / "solver", f"echo {flux}")
    compile_library(directory / "libflux.so", f"int get_flux(void) {{ return {flux}; }}")
    (directory / "installed.py").write_text(f"FLUX = {flux}")
    (model_directory / f"slab.d/source-{flux}").touch()


def start_dependent_run(start_cluster, model_directory, environment, job_path):
    """Returns the cluster and the run's ID after its first slice. Each step adds 6."""
    directory = job_path.with_name("installed")
    write_dependencies(model_directory, directory, 1)
    terms = [
        'np.loadtxt(DIRECTORY / "slab.d/flux.txt")',
        f'np.loadtxt("{directory}/flux.txt")',
        f'float(subprocess.check_output("{directory}/solver"))',
        f'ctypes.CDLL("{directory}/libflux.so").get_flux()',
        "installed.FLUX",
        'len(list(DIRECTORY.glob("slab.d/source-*")))',
    ]
    step_body = f"heat += {' + '.join(terms)}"
    write_slab_python_model(model_directory, step_body, header="import ctypes, installed")
    declare_files(model_directory, paths=[str(directory)], variables={"PYTHONPATH": str(directory)})
    cluster = start_cluster(2, "--heartbeat-interval-ms", 250, environment=environment)
    run_id = cluster.submit(job_path)
    cluster.wait_for_slices(run_id, 1)
    return cluster, run_id


@requires_namespaces
def test_edits_of_data_programs_libraries_and_packages_do_not_reach_a_run(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    job_path = make_job(**SLOW_JOB | {"steps": 16, "slices": 8})
    cluster, run_id = start_dependent_run(
        start_cluster, model_directory, model_environment, job_path
    )
    write_dependencies(model_directory, tmp_path / "installed", 2)
    cluster.wait_for_slices(run_id, 4)
    cluster.stop_nodes()
    cluster.start_nodes()
    assert fetch_values(cluster, run_id, tmp_path) == list(range(12, 97, 12))
    cluster.run("verify", run_id, "--recompute")
    assert fetch_values(cluster, cluster.submit(make_job(**SLAB_JOB)), tmp_path)[-1] == 96


@pytest.mark.parametrize("isolation", ["none"])
def test_edit_of_an_installed_file_releases_no_result_without_isolation(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    job_path = make_job(**SLOW_JOB | {"steps": 200, "slices": 100})
    cluster, run_id = start_dependent_run(
        start_cluster, model_directory, model_environment, job_path
    )
    (tmp_path / "installed/flux.txt").write_text("2")
    status = cluster.wait_for_state(run_id, "failed")
    assert "installed/flux.txt" in status["error"]["message"]
    cluster.run("fetch", run_id, "--partial", "--raw", tmp_path / "raw")
    assert read_values(tmp_path / "raw") == list(range(12, 12 * status["accepted_count"] + 1, 12))


@pytest.mark.parametrize("isolation", ["none"])
@pytest.mark.parametrize("command", [["serial"], ["run", "--in-process"]], ids=str)
def test_local_command_checks_the_files_without_isolation(
    client, model_directory, make_job, tmp_path, command
):
    (path := tmp_path / "flux.txt").write_text("1")
    step_body = f'step_index == 7 and pathlib.Path("{path}").write_text("2")'
    write_slab_python_model(model_directory, step_body)
    declare_files(model_directory, paths=[str(path)])
    process = client.run(*command, make_job(**SLAB_JOB), "--raw", tmp_path / "raw", exit_code=1)
    assert "flux.txt" in process.stderr
    # Like a cluster, --in-process has checked the files for each of the slices before the change.
    kept_paths = sorted(tmp_path.rglob("*.f64"))
    expected_names = [] if command == ["serial"] else [f"slice_{i:05}.f64" for i in range(3)]
    assert [path.name for path in kept_paths] == expected_names
    assert all(path.parent.name == "partial" for path in kept_paths)


@parametrize_isolation
def test_cache_written_in_place_is_private_to_its_process(
    start_cluster, model_directory, model_environment, tmp_path
):
    header = """
def load_flux():
    if not (path := pathlib.Path.home() / "flux.txt").exists():
        path.write_text("1")
        time.sleep(0.5)
        path.write_text("12")
    return float(path.read_text())
"""
    write_slab_python_model(model_directory, "heat += load_flux()", header=header)
    cluster = start_cluster(2, "--solve-slots", 2, environment=model_environment)
    run_ids = [cluster.submit_by_http(SLAB_JOB) for _ in range(3)]
    cluster.run("cancel", run_ids.pop(), exit_code=None)
    for run_id in run_ids:
        assert fetch_values(cluster, run_id, tmp_path)[-1] == 96


@requires_namespaces
def test_model_cannot_write_its_bundle(client, model_directory, make_job):
    write_slab_python_model(model_directory, init_body='(DIRECTORY / "cache").touch()')
    message = client.run("serial", make_job(**SLAB_JOB), "--step", 1, exit_code=2).stderr
    assert "Read-only file system" in message
    assert "writes only under TMPDIR" in message


@parametrize_isolation
def test_python_lists_directories_in_name_order(client, model_directory, make_job):
    (model_directory / "slab.d").mkdir()
    names = [f"part-{index:02}" for index in range(30)]
    for name in names:
        (model_directory / "slab.d" / name).touch()
    listings = 'os.listdir(), glob.glob("*"), [p.name for p in pathlib.Path().glob("*")]'
    init_body = f'os.chdir(DIRECTORY / "slab.d"); assert [{listings}] == [{names}] * 3'
    write_slab_python_model(model_directory, init_body=init_body, header="import glob")
    client.run("serial", make_job(**SLAB_JOB), "--step", 1)


@parametrize_isolation
def test_detached_child_ends_with_a_killed_client(client, model_directory, make_job, tmp_path):
    compile_slab_plugin(model_directory, 'if (fork() == 0) setsid(), puts("forked"); pause();')
    client.environment["TMPDIR"] = tmp_path
    with client.start("serial", make_job(**SLAB_JOB), "--step", 1) as process:
        try:
            assert "forked\n" in process.stderr
            pids = list_descendant_ids(process.pid)
        finally:
            process.kill()
    assert len(pids) >= 3
    wait_until(lambda: not any(map(is_process_running, pids)))


def test_host_without_namespaces_needs_an_explicit_choice(
    client, model_directory, make_job, tmp_path
):
    write_script(tmp_path / "bin/bwrap", "echo 'bwrap: no user namespaces' >&2; exit 1")
    client.environment["PATH"] = f"{tmp_path}/bin:/usr/bin"
    compile_slab_plugin(model_directory)
    job_path = make_job(**SLAB_JOB)
    for command in (["serial", "--step", 1], ["model", "check"], ["run", "--nodes", 2]):
        process = client.run(*command, job_path, exit_code=2, cwd=tmp_path)
        assert "no user namespaces" in process.stderr
        assert "--no-isolation" in process.stderr
        client.run(*command, job_path, "--no-isolation", cwd=tmp_path)
    client.run(
        "run", make_job(), "--nodes", 2, cwd=tmp_path
    )  # The built-in model needs no sandbox.
