"""The fingerprint and its probe neither refuse, fail nor delay the jobs of unchanged models."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.harness import wait_until
from support.model_builders import (
    SLAB_JOB,
    compile_library,
    compile_slab_plugin,
    write_script,
    write_slab_python_model,
)
from support.paused_run import HEARTBEAT_OPTIONS, PausedRun


@pytest.fixture
def complete_job(start_cluster, model_environment):
    def run_job(**overrides):
        cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
        run_id = cluster.submit_by_http(SLAB_JOB | overrides)
        status = cluster.wait_for_state(run_id, "complete", "failed")
        assert status["state"] == "complete", status["error"]

    return run_job


def test_unrelated_script_may_change(start_cluster, model_environment, model_directory, tmp_path):
    # The parts of this name occur in the section names .note.gnu.build-id and .shstrtab.
    write_script(model_directory / "build.sh", "make")
    fine_body = f"""
      if (first_step_index >= 4 && system("touch {tmp_path}/paused.reached") != 0) abort();
      while (first_step_index >= 4 && access(getenv("PAUSE_PATH"), F_OK) == 0) usleep(10000);
      state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body)
    run = PausedRun(start_cluster, model_environment, tmp_path)
    write_script(model_directory / "build.sh", "make all")
    run.assert_completion()


def test_constructor_may_remove_a_file_that_its_child_wrote(complete_job, model_directory):
    init_body = (
        'path = DIRECTORY / str(os.getpid()); os.system(f"echo 1 > {path}");'
        " import ctypes; ctypes.CDLL(None).open(bytes(path), os.O_RDONLY); path.unlink()"
    )
    write_slab_python_model(model_directory, init_body=init_body)
    complete_job()


def test_constructor_may_open_a_large_archive(complete_job, model_directory):
    with (model_directory / "0.f64").open("w") as sparse_file:
        sparse_file.truncate(1 << 30)
    for index in range(1, 1000):
        (model_directory / f"{index}.f64").symlink_to("0.f64")
    init_body = 'for path in DIRECTORY.glob("*.f64"): np.memmap(path, shape=1)'
    write_slab_python_model(model_directory, init_body=init_body)
    complete_job()


def test_probes_do_not_count_toward_the_solve_timeout(complete_job, model_directory):
    # Only a probe has 3 steps.
    fine_body = "usleep(step_count == 3 ? 2000000 : 1000000); state[0] += step_count;"
    compile_slab_plugin(model_directory, fine_body)
    complete_job(slices=1, solve_timeout_s=2.8, splitting=False)


def test_ensemble_of_slow_model_does_not_delay_other_submissions(
    start_cluster, model_environment, model_directory
):
    compile_slab_plugin(model_directory, "usleep(500000); state[0] += step_count;")
    cluster = start_cluster(2, environment=model_environment)
    with ThreadPoolExecutor(16) as pool:
        futures = [pool.submit(cluster.submit_by_http, SLAB_JOB) for _ in range(16)]
        wait_until(lambda: any(future.done() for future in futures))
        cluster.submit_by_http(SLAB_JOB | {"model": {"grid": [16, 12, 6]}})
        assert sum(future.done() for future in futures) <= 12


def test_loaded_library_may_be_replaced_by_identical_bytes(complete_job, model_directory):
    compile_library(model_directory / "libkernel.so", "int get_flux(void) { return 1; }")
    # Each step replaces the library, as the constructor of another worker would during the solve.
    header = """
def replace_library():
    path = (DIRECTORY / "libkernel").with_suffix(".so")
    temporary_path = DIRECTORY / str(os.getpid())
    temporary_path.write_bytes(path.read_bytes())
    temporary_path.replace(path)
"""
    write_slab_python_model(
        model_directory,
        "heat += self.kernel.get_flux(); replace_library()",
        init_body='self.kernel = np.ctypeslib.load_library("libkernel", DIRECTORY)',
        header=header,
    )
    complete_job()
