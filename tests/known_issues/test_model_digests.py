"""Changes of a model's files during a run that its digest misses."""

import netCDF4
import pytest
from harness import read_state
from model_builders import SLAB_JOB, compile_slab_plugin, write_script, write_slab_python_model

from .support import FINAL_STATES, assert_promise, known_issue, submit_to_node

# The second half of SLAB_JOB waits while the file $PAUSE_PATH exists.
PYTHON_HEADER = """
def wait_until_resumed(step_index):
    while step_index >= 4 and os.path.exists(os.environ["PAUSE_PATH"]):
        time.sleep(0.01)
"""


class PausedRun:
    """A run of a slab model whose flux is 1 at submission, paused after half of its slices."""

    def __init__(self, start_cluster, environment, directory):
        self._pause_path = directory / "paused"
        self._pause_path.touch()
        self.cluster = start_cluster(2, environment=environment | {"PAUSE_PATH": self._pause_path})
        self._run_id = submit_to_node(self.cluster, 0, SLAB_JOB | {"slices": 8})
        self.cluster.wait_for_slices(self._run_id, 4)

    def assert_result_is_unmixed(self):
        """Resumes the run, which must fail or have the result of the original flux."""
        self._pause_path.unlink()
        self.cluster.start_nodes()
        if self.cluster.wait_for_state(self._run_id, *FINAL_STATES)["state"] == "complete":
            raw_directory = self._pause_path.with_name("raw")
            self.cluster.run("fetch", self._run_id, "--raw", raw_directory)
            heat = read_state(raw_directory / "slice_00007.f64")[0]
            assert_promise(heat == SLAB_JOB["steps"], f"the complete run has heat={heat}")


@pytest.fixture
def start_paused_run(start_cluster, model_environment, tmp_path):
    return lambda **variables: PausedRun(start_cluster, model_environment | variables, tmp_path)


def write_flux_model(directory, flux_expression="self.flux", header="", **options):
    step_body = f"wait_until_resumed(step_index); heat += {flux_expression}"
    write_slab_python_model(directory, step_body, header=header + PYTHON_HEADER, **options)


@known_issue("wrong-10")
def test_digest_covers_netcdf_file_of_constructor(start_paused_run, model_directory):
    def write_flux(flux):
        with netCDF4.Dataset(model_directory / "forcing.nc", "w") as dataset:
            dataset.flux = flux

    write_flux(1)
    init_body = 'self.flux = netCDF4.Dataset(DIRECTORY / "forcing.nc").flux'
    write_flux_model(model_directory, header="import netCDF4", init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "forcing.nc").unlink()  # An exiting worker may still have a lock on it.
    write_flux(100)
    run.assert_result_is_unmixed()


@known_issue("wrong-10")
def test_digest_covers_executable_whose_name_is_not_a_stored_string(
    start_paused_run, model_directory
):
    write_script(model_directory / "basin_solver", "echo 1")
    # GCC stores the argument of strcat as immediate operands.
    fine_body = """
      while (first_step_index >= 4 && access(getenv("PAUSE_PATH"), F_OK) == 0) usleep(10000);
      char path[4096];
      strcpy(path, getenv("PARAREAL_MODEL_DIRECTORY"));
      strcat(path, "/basin_solver");
      FILE* output = popen(path, "r");
      double flux;
      if (fscanf(output, "%lf", &flux) != 1 || pclose(output) != 0) abort();
      state[0] += step_count * flux;"""
    compile_slab_plugin(model_directory, fine_body, header="#include <string.h>")
    run = start_paused_run()
    run.cluster.stop_nodes()
    write_script(model_directory / "basin_solver", "echo 100")
    run.assert_result_is_unmixed()


@known_issue("wrong-10")
def test_digest_covers_program_beside_wrapper_script(start_paused_run, model_directory):
    write_script(model_directory / "ocean/solver", "echo 1")
    write_script(model_directory / "ocean/run.sh", 'exec "$(dirname "$0")/solver"')
    write_flux_model(model_directory, 'float(subprocess.check_output(DIRECTORY / "ocean/run.sh"))')
    run = start_paused_run()
    run.cluster.stop_nodes()
    write_script(model_directory / "ocean/solver", "echo 100")
    run.assert_result_is_unmixed()


@known_issue("wrong-10")
def test_digest_covers_data_in_symlinked_model_directory(
    start_paused_run, model_directory, tmp_path
):
    (tmp_path / "link").symlink_to(model_directory)
    (model_directory / "flux.txt").write_text("1")
    write_flux_model(
        model_directory, init_body='self.flux = np.loadtxt(DIRECTORY.resolve() / "flux.txt")'
    )
    run = start_paused_run(PARAREAL_MODEL_DIRECTORY=tmp_path / "link")
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").write_text("100")
    run.assert_result_is_unmixed()


@known_issue("wrong-10")
def test_digest_covers_installed_library(start_paused_run, model_directory, tmp_path):
    library_path = tmp_path / "site-packages/seawater.py"
    library_path.parent.mkdir()
    library_path.write_text("FLUX = 1")
    write_flux_model(model_directory, "seawater.FLUX", header="import seawater")
    run = start_paused_run(PYTHONPATH=library_path.parent)
    run.cluster.stop_nodes()
    library_path.write_text("FLUX = 100")
    run.assert_result_is_unmixed()


# A worker that starts after the change notices it.
@known_issue("wrong-11", is_race=True)
def test_worker_notices_edit_of_covered_data_file(start_paused_run, model_directory):
    (model_directory / "flux.txt").write_text("1")
    expression = 'np.loadtxt(DIRECTORY / "flux.txt")'
    write_flux_model(model_directory, expression, init_body=expression)
    run = start_paused_run()
    (model_directory / "flux.txt").write_text("100")
    run.assert_result_is_unmixed()


@known_issue("wrong-11")
def test_restarted_worker_notices_added_data_file(start_paused_run, model_directory):
    init_body = (
        'path = DIRECTORY / "flux.txt"; self.flux = np.loadtxt(path) if path.exists() else 1'
    )
    write_flux_model(model_directory, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").write_text("100")
    run.assert_result_is_unmixed()


@known_issue("wrong-11", is_race=True)
def test_worker_notices_file_added_to_data_directory(start_paused_run, model_directory):
    (model_directory / "slab.d").mkdir()
    (model_directory / "slab.d/first-source.txt").touch()
    write_flux_model(model_directory, 'len(os.listdir(DIRECTORY / "slab.d"))')
    run = start_paused_run()
    (model_directory / "slab.d/second-source.txt").touch()
    run.assert_result_is_unmixed()
