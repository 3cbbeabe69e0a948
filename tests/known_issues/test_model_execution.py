"""Models that are refused, crash, hang, or affect the service that runs them."""

import sys

import pytest
import xarray
from harness import Client, compute_distance, poll_until, read_state, wait_until
from model_builders import SLAB_JOB, compile_slab_plugin, write_script, write_slab_python_model

from .support import (
    FINAL_STATES,
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    assert_run_completes,
    compile_waiting_plugin,
    complete_on_node,
    has_exited,
    known_issue,
    start_command,
    submit_to_node,
)


@pytest.fixture
def start_model_cluster(start_cluster, model_environment):
    return lambda *options: start_cluster(3, *options, environment=model_environment)


@pytest.fixture
def client(model_environment):
    return Client(environment=model_environment)


def run_to_outcome(cluster, job_path):
    return cluster.wait_for_state(cluster.submit(job_path), *FINAL_STATES)


@known_issue("wrong-16")
def test_rounding_mode_of_model_does_not_change_means(client, model_directory, make_job, tmp_path):
    means = []
    for mode in ("_MM_ROUND_NEAREST", "_MM_ROUND_UP"):
        # No state depends on the mode.
        fine_body = f"_MM_SET_ROUNDING_MODE({mode}); state[0] = 0.1;"
        compile_slab_plugin(model_directory, fine_body, header="#include <xmmintrin.h>")
        job_path = make_job(**SLAB_JOB | {"steps": 280, "output": {"means": 70, "sampling": 1}})
        client.run("serial", job_path, "--output", tmp_path / f"{mode}.nc")
        means.append(xarray.load_dataset(tmp_path / f"{mode}.nc")["state"].values.tolist())
    assert_promise(means[0] == means[1], means)


@known_issue("wrong-19")
def test_false_growth_bound_is_not_certified(
    start_model_cluster, model_directory, make_job, tmp_path
):
    members = """
    coarse_relative_cost = 0.01

    def advance_coarse(self, state, first_step_index, step_count):
        return {"heat": self.advance_fine(state, first_step_index, step_count)["heat"] + 1e-6}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-12
"""
    step_body = "heat *= 1.3 if 1350 <= step_index < 1400 else 1"
    write_slab_python_model(model_directory, step_body, members=members)
    cluster = start_model_cluster()
    job_path = make_job(**SLAB_JOB | {"steps": 1600, "slices": 16, "tolerance": 1e-3})
    status = run_to_outcome(cluster, job_path)
    if status["state"] == "complete":
        cluster.run("fetch", status["run_id"], "--raw", tmp_path / "cluster")
        cluster.run("serial", job_path, "--raw", tmp_path / "serial")
        true_error = compute_distance(*tmp_path.glob("*/slice_00015.f64"))
        assert_promise(true_error <= 1e-3, f"true_error={true_error}")


@known_issue("hang-11")
def test_latin1_model_version_does_not_stop_cluster(start_model_cluster, model_directory):
    cluster = start_model_cluster(*HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    cluster.stop_nodes()
    compile_slab_plugin(model_directory, members=r'.version = "M\344rz"')
    for index in range(3):
        cluster.start_node(index)
    assert_run_completes(cluster, run_id)


@known_issue("hang-19")
def test_os_error_in_process_pool_ends_serial_solve(client, model_directory, make_job, tmp_path):
    marker_path = tmp_path / "solving"
    write_slab_python_model(
        model_directory,
        step_body=f'open("{marker_path}", "w"); self.pool.submit(open, "absent").result()',
        init_body="self.pool = concurrent.futures.ProcessPoolExecutor(1)",
        header="import concurrent.futures",
    )
    arguments = ["serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw"]
    with start_command(client, *arguments) as process:
        wait_until(marker_path.exists)
        assert_promise(has_exited(process, timeout_s=5), "serial still runs after the OSError")


@known_issue("hang-20")
def test_run_survives_late_mount_of_linked_file(start_model_cluster, model_directory, tmp_path):
    mount_point = tmp_path / "shared"
    write_script(mount_point / "solver.sh", "true")
    (model_directory / "slab.d").mkdir()
    (model_directory / "slab.d/solver.sh").symlink_to(mount_point / "solver.sh")
    resume_path = tmp_path / "resumed"
    compile_waiting_plugin(model_directory, resume_path)
    cluster = start_model_cluster(*HEARTBEAT_OPTIONS)
    run_id = submit_to_node(cluster, 0, SLAB_JOB)
    cluster.stop_nodes()
    resume_path.touch()
    unmounted_directory = mount_point.rename(tmp_path / "unmounted")
    cluster.start_nodes()
    unmounted_directory.rename(mount_point)
    assert_run_completes(cluster, run_id)


@known_issue("hang-20")
def test_model_is_available_after_late_mount_of_interpreter(
    start_cluster, model_directory, model_environment, tmp_path
):
    write_slab_python_model(model_directory)
    interpreter_path = tmp_path / "shared/python3"
    environment = model_environment | {"PARAREAL_PYTHON": interpreter_path}
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=environment)
    write_script(interpreter_path, f'exec {sys.executable} "$@"')
    is_accepted = poll_until(lambda: cluster.post_job(SLAB_JOB).status == 200, RECOVERY_TIMEOUT_S)
    assert_promise(is_accepted, cluster.post_job(SLAB_JOB))


@known_issue("hang-20")
def test_solve_is_retried_after_its_child_process_is_killed(
    start_model_cluster, model_directory, make_job, tmp_path
):
    script = f"if mkdir {tmp_path}/killed; then kill -KILL $$; fi"
    write_slab_python_model(model_directory, f'subprocess.run("{script}", shell=True, check=True)')
    status = run_to_outcome(start_model_cluster(), make_job(**SLAB_JOB))
    assert_promise(status["state"] == "complete", status.get("error"))


@known_issue("hang-21")
def test_monthly_means_do_not_call_solver_at_every_step(
    client, model_directory, make_job, tmp_path
):
    log_path = tmp_path / "calls"
    fine_body = f'FILE* log = fopen("{log_path}", "a"); fputc(0, log); fclose(log);'
    compile_slab_plugin(model_directory, fine_body, create_body="info->step_duration_s = 3600;")
    step_count = 59 * 24
    job_path = make_job(**SLAB_JOB | {"steps": step_count, "output": {"means": "month"}})
    process = client.run("serial", job_path, "--output", tmp_path / "means.nc")
    call_count = log_path.stat().st_size
    assert_promise(
        call_count < step_count or "sampling" in process.stderr,
        f"call_count={call_count}, without a warning",
    )


@known_issue("security-4")
def test_model_cannot_read_cluster_key(start_model_cluster, model_directory, make_job, tmp_path):
    write_slab_python_model(
        model_directory,
        step_body="heat[0] = os.access(self.path, os.R_OK)",
        init_body='self.path = config.get_text("key_path", "")',
    )
    cluster = start_model_cluster()
    model = {"name": "slab", "key_path": str(cluster.directory / "cluster.key")}
    run_id = cluster.complete_run(make_job(**SLAB_JOB | {"slices": 1, "model": model}))
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert_promise(read_state(tmp_path / "raw/slice_00000.f64")[0] == 0, "cluster.key is readable")


@known_issue("promise-9")
def test_continuation_may_select_another_data_file(start_model_cluster, model_directory, make_job):
    (model_directory / "historical.txt").write_text("1")
    (model_directory / "ssp585.txt").write_text("8")
    init_body = (
        'self.flux = np.loadtxt(DIRECTORY / (config.get_text("scenario", "historical") + ".txt"))'
    )
    write_slab_python_model(model_directory, "heat += self.flux", init_body)
    cluster = start_model_cluster(*HEARTBEAT_OPTIONS)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    job_path = make_job(**SLAB_JOB | {"continue_from": first_id, "model": {"scenario": "ssp585"}})
    status = run_to_outcome(cluster, job_path)
    assert_promise(status["state"] == "complete", status.get("error"))


@known_issue("promise-9")
def test_model_may_read_input_only_in_its_solves(client, model_directory, make_job, tmp_path):
    compile_slab_plugin(
        model_directory,
        header="static int64_t (*read_input)(void*, const char*, double*); static void* store;",
        create_body="""read_input = config->read_input;
                       store = config->input_store;
                       if (read_input(store, "forcing", NULL) != 2) return 1;""",
        fine_body='read_input(store, "forcing", state);',
    )
    xarray.Dataset({"flux": ("x", [3.0, 3.0])}).to_netcdf(tmp_path / "forcing.nc")
    model = {"name": "slab", "inputs": {"forcing": {"path": "forcing.nc", "variable": "flux"}}}
    process = client.run(
        "serial", make_job(**SLAB_JOB | {"model": model}), "--raw", tmp_path / "raw", exit_code=None
    )
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("promise-9")
def test_libc_does_not_replace_function_of_plugin(client, model_directory, make_job, tmp_path):
    compile_slab_plugin(
        model_directory, "state[0] = step();", header="int step(void) { return 7; }"
    )
    process = client.run(
        "serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw", exit_code=None, cwd=tmp_path
    )
    assert_promise(process.returncode == 0, process)
    assert_promise(
        read_state(tmp_path / "raw/slice_00000.f64")[0] == 7, "glibc's step() was called"
    )
