"""A change of a model's programs or data during a run fails it, and never mixes two versions."""

import netCDF4
import numpy as np
import pytest
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_script
from support.paused_run import PausedRun, write_flux_model


@pytest.fixture
def start_paused_run(start_cluster, model_environment, tmp_path):
    return lambda **variables: PausedRun(start_cluster, model_environment | variables, tmp_path)


def test_netcdf_file_of_constructor_is_covered(start_paused_run, model_directory):
    def write_flux(flux):
        with netCDF4.Dataset(model_directory / "forcing.nc", "w") as dataset:
            dataset.flux = flux

    write_flux(1)
    init_body = 'with netCDF4.Dataset(DIRECTORY / "forcing.nc") as data: self.flux = data.flux'
    write_flux_model(model_directory, header="import netCDF4", init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    write_flux(100)
    run.assert_failure("forcing.nc was edited")


@pytest.mark.parametrize(
    "expression",
    ['np.memmap(DIRECTORY / "flux.f64", float)', 'np.fromfile(DIRECTORY.resolve() / "flux.f64")'],
    ids=["writable_mapping", "resolved_link"],
)
def test_data_file_of_constructor_is_covered(
    start_paused_run, model_directory, tmp_path, expression
):
    (tmp_path / "link").symlink_to(model_directory)
    np.array([1.0]).tofile(model_directory / "flux.f64")
    write_flux_model(model_directory, init_body=f"self.flux = {expression}")
    run = start_paused_run(PARAREAL_MODEL_DIRECTORY=tmp_path / "link")
    run.cluster.stop_nodes()
    np.array([100.0]).tofile(model_directory / "flux.f64")
    run.assert_failure("flux.f64 was edited")


def test_executable_whose_name_is_not_a_stored_string_is_covered(
    start_paused_run, model_directory, tmp_path
):
    write_script(model_directory / "basin_solver", "echo 1")
    # GCC stores the argument of strcat as immediate operands.
    fine_body = f"""
      if (first_step_index >= 4) fclose(fopen("{tmp_path}/paused.reached", "w"));
      while (first_step_index >= 4 && access(getenv("PAUSE_PATH"), F_OK) == 0) usleep(10000);
      char path[4096];
      strcpy(path, getenv("PARAREAL_MODEL_DIRECTORY"));
      strcat(path, "/basin_solver");
      FILE* output = popen(path, "r");
      double flux;
      if (fscanf(output, "%lf", &flux) != 1 || pclose(output) != 0) abort();
      state[0] += step_count * (first_step_index >= 4 ? flux : 1);"""
    compile_slab_plugin(model_directory, fine_body, header="#include <string.h>")
    run = start_paused_run()
    run.cluster.stop_nodes()
    write_script(model_directory / "basin_solver", "echo 100")
    run.assert_failure("basin_solver was edited")


def test_program_beside_wrapper_script_is_covered(start_paused_run, model_directory):
    write_script(model_directory / "ocean/solver", "echo 1")
    write_script(model_directory / "ocean/run.sh", 'exec "$(dirname "$0")/solver"')
    write_flux_model(model_directory, 'float(subprocess.check_output(DIRECTORY / "ocean/run.sh"))')
    run = start_paused_run()
    run.cluster.stop_nodes()
    write_script(model_directory / "ocean/solver", "echo 100")
    run.assert_failure("ocean/solver was edited")


def test_probe_detects_upgrade_of_installed_library(start_paused_run, model_directory, tmp_path):
    library_path = tmp_path / "site-packages/seawater.py"
    library_path.parent.mkdir()
    library_path.write_text("FLUX = 1")
    (model_directory / "slab.build-id").write_text("1")  # Leaves the library to the probe.
    write_flux_model(model_directory, "seawater.FLUX", "import seawater", first_step_index=0)
    run = start_paused_run(PYTHONPATH=library_path.parent)
    run.cluster.stop_nodes()
    library_path.write_text("FLUX = 100")
    run.assert_failure("give other bits than when the job was submitted")
    # The new run has the same problem digest, and must not get the workers of the failed one.
    run.cluster.wait_for_state(run.cluster.submit_by_http(SLAB_JOB | {"slices": 8}), "complete")


def test_running_worker_detects_upgrade_of_installed_program(
    start_paused_run, model_directory, tmp_path
):
    path = tmp_path / "bin/solver"
    write_script(path, "echo 1")
    write_flux_model(model_directory, f'float(os.popen("{path}").read())', first_step_index=0)
    run = start_paused_run()
    write_script(path, "echo 100")
    run.assert_failure("give other bits than when the job was submitted")


@pytest.mark.parametrize("reader", ["init_body", "header"])
def test_worker_notices_edit_of_data_file(start_paused_run, model_directory, reader):
    (model_directory / "flux.txt").write_text("1")
    expression = 'np.loadtxt(DIRECTORY / "flux.txt")'
    write_flux_model(model_directory, expression, **{reader: expression})
    run = start_paused_run()
    (model_directory / "flux.txt").write_text("100")
    run.assert_failure(str(model_directory))


@pytest.mark.parametrize("change", ["added", "removed"])
def test_restarted_worker_notices_optional_data_file(start_paused_run, model_directory, change):
    path = model_directory / "flux.f64"
    init_body = f'self.flux = np.memmap("{path}", float) if os.path.exists("{path}") else 1'
    write_flux_model(model_directory, init_body=init_body)
    if change == "removed":
        np.array([100.0]).tofile(path)
    run = start_paused_run()
    run.cluster.stop_nodes()
    if change == "removed":
        path.unlink()
    else:
        np.array([100.0]).tofile(path)
    run.assert_failure(f"was {change}")


def test_worker_notices_file_added_to_data_directory(start_paused_run, model_directory):
    directory = model_directory / "slab.d/sources"
    directory.mkdir(parents=True)
    (directory / "first.txt").touch()
    write_flux_model(model_directory, f'len(os.listdir("{directory}"))')
    run = start_paused_run()
    (directory / "second.txt").touch()
    run.assert_failure("restart the nodes")


def test_data_file_that_is_restored_during_constructor_is_read_again(
    start_paused_run, model_directory, tmp_path
):
    path = model_directory / "flux.txt"
    path.write_text("1")
    restoration = f"printf 1 > {tmp_path}/$$ && mv {tmp_path}/$$ {path}"
    init_body = f'self.flux = np.loadtxt("{path}"); self.flux == 1 or os.system("{restoration}")'
    write_flux_model(model_directory, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    path.write_text("100")
    run.assert_completion()


def test_constructor_may_write_a_cache_and_a_log(start_paused_run, model_directory):
    header = """
import netCDF4

def read_cached_flux():
    (DIRECTORY / "start.log").write_text(str(os.getpid()))
    if not (DIRECTORY / "cache.nc").exists():
        with netCDF4.Dataset(DIRECTORY / "cache.nc", "w") as cache:
            cache.flux = 1
        return 1
    with netCDF4.Dataset(DIRECTORY / "cache.nc") as cache:
        return cache.flux
"""
    write_flux_model(model_directory, header=header, init_body="self.flux = read_cached_flux()")
    start_paused_run().assert_completion()


def test_bytecode_under_data_directory_keeps_the_model_id(start_paused_run, model_directory):
    directory = model_directory / "slab.d"
    directory.mkdir()
    (directory / "constants.py").write_text("FLUX = 1")
    (directory / "solver.py").write_text("import constants; print(constants.FLUX)")
    flux = f'float(subprocess.check_output([sys.executable, "-E", "{directory}/solver.py"]))'
    write_flux_model(model_directory, flux, "import sys", first_step_index=0)
    run = start_paused_run()
    assert (directory / "__pycache__").exists()
    run.cluster.stop_nodes()
    run.assert_completion()
    run.cluster.wait_for_state(run.cluster.submit_by_http(SLAB_JOB), "complete")


def test_source_of_refreshed_cache_is_covered(start_paused_run, model_directory):
    header = """
def read_cached_flux():
    source_path, cache_path = DIRECTORY / "flux.f64", DIRECTORY / "cache.f64"
    if cache_path.exists() and cache_path.stat().st_mtime >= source_path.stat().st_mtime:
        return np.memmap(cache_path, float)[0]
    flux = np.memmap(source_path, float)[0]
    flux.tofile(temporary_path := f"{cache_path}.{os.getpid()}")
    os.replace(temporary_path, cache_path)
    return flux
"""
    np.array([1.0]).tofile(model_directory / "flux.f64")
    write_flux_model(model_directory, header=header, init_body="self.flux = read_cached_flux()")
    run = start_paused_run()
    run.cluster.stop_nodes()
    np.array([100.0]).tofile(model_directory / "flux.f64")
    run.assert_failure("flux.f64 was edited")


def test_added_data_file_is_refused_although_the_solver_writes_a_log(
    start_paused_run, model_directory
):
    np.array([1.0]).tofile(model_directory / "flux_1.f64")
    write_flux_model(
        model_directory,
        '((DIRECTORY / "solver.log").open("a").close() or (self.flux if step_index >= 4 else 1))',
        first_step_index=0,
        init_body='self.flux = np.memmap(max(DIRECTORY.glob("flux_*.f64")), float)[0]',
    )
    run = start_paused_run()
    run.cluster.stop_nodes()
    np.array([100.0]).tofile(model_directory / "flux_2.f64")
    run.assert_failure("flux_2.f64 was added")
