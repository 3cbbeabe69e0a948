"""A model's text, floating-point mode and child processes do not disturb the service."""

import pytest
import xarray
from support.harness import Client, is_process_running, read_state, wait_until
from support.model_builders import (
    SLAB_JOB,
    compile_slab_plugin,
    declare_files,
    write_slab_python_model,
)
from support.scenarios import HEARTBEAT_OPTIONS

ROUND_UPWARD = "fesetround(FE_UPWARD);"


@pytest.fixture
def start_model_cluster(start_cluster, model_environment):
    return lambda **variables: start_cluster(
        2, *HEARTBEAT_OPTIONS, environment=model_environment | variables
    )


@pytest.fixture
def client(model_environment):
    return Client(environment=model_environment)


def compute_final_state(cluster, job_path, directory):
    cluster.run("fetch", cluster.complete_run(job_path), "--raw", directory)
    return list(read_state(max(directory.glob("*.f64"))))


@pytest.mark.parametrize(
    "parts",
    [
        {"fine_body": ROUND_UPWARD},
        {"create_body": ROUND_UPWARD},
        {"header": f"__attribute__((constructor)) static void set_mode() {{ {ROUND_UPWARD} }}"},
    ],
    ids=["solver", "create", "initializer"],
)
def test_rounding_mode_applies_only_to_the_model(
    client, model_directory, make_job, tmp_path, parts
):
    def compute_means(mode, fine_body="", create_body="", header=""):
        fine_body += f"state[0] = fegetround() == {mode} ? 0.1 : 0;"
        compile_slab_plugin(model_directory, fine_body, create_body, f"#include <fenv.h>\n{header}")
        job_path = make_job(**SLAB_JOB | {"steps": 280, "output": {"means": 70, "sampling": 1}})
        client.run("serial", job_path, "--output", tmp_path / f"{mode}.nc")
        return xarray.load_dataset(tmp_path / f"{mode}.nc")["state"].values.tolist()

    assert compute_means("FE_UPWARD", **parts) == compute_means("FE_TONEAREST")


@pytest.mark.parametrize("defaults", [[-1, 1], [1, -1], [1, 2]])
def test_each_getter_returns_its_own_default(
    start_model_cluster, model_directory, make_job, tmp_path, defaults
):
    create_body = "".join(
        f'rates[{index}] = config->get_number(config, "rate", {default}, 0, 9);'
        for index, default in enumerate(defaults)
    )
    fine_body = "state[0] = rates[0]; state[1] = rates[1];"
    compile_slab_plugin(model_directory, fine_body, create_body, "static double rates[2];")
    cluster = start_model_cluster()
    assert compute_final_state(cluster, make_job(**SLAB_JOB), tmp_path / "raw") == defaults


def test_latin1_text_is_escaped(start_model_cluster, model_directory, make_job):
    create_body = r"""config->get_text(config, "site", "R\374gen");
        if (config->get_boolean(config, "fails", 0)) config->report_error(config, "ung\374ltig");"""
    members = r'.version = "M\344rz", .coarse_version = "gr\366ber"'
    compile_slab_plugin(model_directory, create_body=create_body, members=members)
    cluster = start_model_cluster()
    cluster.run("verify", cluster.complete_run(make_job(**SLAB_JOB)), "--recompute")
    response = cluster.post_job(SLAB_JOB | {"model": {"name": "slab", "fails": True}})
    assert r"ung\xfcltig" in response.body["error"]["message"]
    for path in ("/v1/runs?node=%ff", "/v1/nodes/%ed%a0%80/drain", "/v1/runs?node=%c0%80"):
        assert cluster.send_request(0, "GET", path).status == (400 if "?" in path else 404)
    assert "malformed" not in cluster.read_log(0) + cluster.read_log(1)


@pytest.mark.parametrize(
    "fault", ['self.pool.submit(open, "absent").result()', "os.kill(os.getpid(), 9)"]
)
def test_process_pool_ends_with_its_interpreter(client, model_directory, make_job, tmp_path, fault):
    pid_path = tmp_path / "pid"
    write_slab_python_model(
        model_directory,
        f'pathlib.Path("{pid_path}").write_text(str(self.pool.submit(os.getpid).result()))'
        f"; {fault}",
        init_body='self.pool = ProcessPoolExecutor(1, multiprocessing.get_context("fork"))',
        header="import multiprocessing; from concurrent.futures import ProcessPoolExecutor",
    )
    with client.start("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw") as process:
        try:
            assert process.wait(timeout=60) != 0
        finally:
            process.kill()
    wait_until(lambda: not is_process_running(int(pid_path.read_text())))


def test_solve_is_repeated_after_its_child_process_is_killed(
    start_model_cluster, model_directory, make_job, tmp_path
):
    script = f"if mkdir {tmp_path}/killed; then kill -KILL $$; fi"
    step_body = f'heat += 1; step_index == 6 and subprocess.run("{script}", shell=True, check=True)'
    write_slab_python_model(model_directory, step_body)
    cluster = start_model_cluster()
    assert compute_final_state(cluster, make_job(**SLAB_JOB), tmp_path / "raw") == [8, 8]
    assert (tmp_path / "killed").exists()


def test_continuation_may_select_another_data_file(
    start_model_cluster, model_directory, make_job, tmp_path
):
    (model_directory / "historical.txt").write_text("1")
    (model_directory / "ssp585.txt").write_text("8")
    declare_files(model_directory, paths=["historical.txt", "ssp585.txt"])
    init_body = (
        'self.flux = np.loadtxt(DIRECTORY / (config.get_text("scenario", "historical") + ".txt"))'
    )
    write_slab_python_model(model_directory, "heat += self.flux", init_body)
    cluster = start_model_cluster()
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    job_path = make_job(**SLAB_JOB | {"continue_from": first_id, "model": {"scenario": "ssp585"}})
    assert compute_final_state(cluster, job_path, tmp_path / "raw") == [72, 72]


def test_model_may_read_input_only_in_its_solves(client, model_directory, make_job, tmp_path):
    compile_slab_plugin(
        model_directory,
        header="static int64_t (*read_input)(void*, const char*, double*); static void* store;",
        create_body="""read_input = config->read_input;
                       store = config->input_store;
                       if (read_input(store, "forcing", NULL) != 2) return 1;""",
        fine_body='read_input(store, "forcing", state);',
    )
    xarray.Dataset({"flux": ("x", [3.0, 4.0])}).to_netcdf(tmp_path / "forcing.nc")
    model = {"name": "slab", "inputs": {"forcing": {"path": "forcing.nc", "variable": "flux"}}}
    client.run("serial", make_job(**SLAB_JOB | {"model": model}), "--raw", tmp_path / "raw")
    assert list(read_state(tmp_path / "raw/slice_00003.f64")) == [3, 4]


def test_forked_child_may_close_its_descriptors(client, model_directory, make_job, tmp_path):
    header = """
def run_child():
    if (process_id := os.fork()) == 0:
        os.closerange(3, 1024)
        os.kill(os.getpid(), signal.SIGSTOP)  # Restarts a poll that has already begun.
        time.sleep(0.05)
        os._exit(3)
    if os.WIFSTOPPED(status := os.waitpid(process_id, os.WUNTRACED)[1]):
        os.kill(process_id, signal.SIGCONT)
        status = os.waitpid(process_id, 0)[1]
    return os.waitstatus_to_exitcode(status)
"""
    write_slab_python_model(model_directory, "heat += run_child()", header="import signal" + header)
    client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw")
    assert list(read_state(tmp_path / "raw/slice_00003.f64")) == [24, 24]
