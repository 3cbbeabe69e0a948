"""A run mixes no two versions of a model's libraries, or of the files of its child processes."""

import mmap
import shutil
from pathlib import Path

import pytest
from support.harness import Client, read_state, wait_until
from support.model_builders import (
    SLAB_JOB,
    compile_library,
    compile_slab_plugin,
    write_slab_python_model,
)
from support.paused_run import HEARTBEAT_OPTIONS, PausedRun, write_flux_model

# A split solve of the second half waits while the file $PAUSE_PATH exists.
TILE_SOURCE = """
static double read_flux(void) {
  FILE* file = fopen(getenv("FLUX_PATH"), "r");
  double flux;
  if (fscanf(file, "%lf", &flux) != 1 || fclose(file) != 0) abort();
  return flux;
}

static int32_t advance_tile(void* instance, const PararealGang* gang, int32_t solver_index,
                            double* state, int64_t first_step_index, int64_t step_count,
                            double* work) {
  while (first_step_index >= 60 && access(getenv("PAUSE_PATH"), F_OK) == 0) {
    fclose(fopen(getenv("REACHED_PATH"), "w"));
    usleep(10000);
  }
  const PararealTile* tile = &gang->tiles[gang->member_index];
  const int64_t width = tile->end[1] - tile->begin[1];
  for (int64_t index = 0; index < width; ++index) state[index] += step_count * read_flux();
  return gang->report_work(gang->host, 0.5 * width * step_count);
}
"""


@pytest.fixture
def start_paused_run(start_cluster, model_environment, tmp_path):
    return lambda **variables: PausedRun(start_cluster, model_environment | variables, tmp_path)


@pytest.fixture
def library_directory(tmp_path):
    (directory := tmp_path / "site-packages").mkdir()
    return directory


@pytest.mark.parametrize(
    ("module_path", "header", "flux"),
    [
        ("seawater.py", "import seawater", "seawater.FLUX"),
        (
            "seawater/fluxes.py",
            "def get_flux(): import seawater.fluxes; return seawater.fluxes.FLUX",
            "get_flux()",
        ),
    ],
    ids=["module", "package_that_the_solver_imports"],
)
def test_installed_library_that_changes_only_later_steps_fails_the_run(
    start_paused_run, model_directory, library_directory, module_path, header, flux
):
    library_path = library_directory / module_path
    library_path.parent.mkdir(exist_ok=True)
    library_path.write_text("FLUX = 1")
    write_flux_model(model_directory, flux, header)
    run = start_paused_run(PYTHONPATH=library_directory)
    run.cluster.stop_nodes()
    library_path.write_text("FLUX = 100")
    run.assert_failure(f"the installed library {library_directory}/seawater")


def test_build_id_declares_installed_libraries_equivalent(
    start_paused_run, model_directory, library_directory
):
    (library_directory / "seawater.py").write_text("FLUX = 1")
    (model_directory / "slab.build-id").write_text("1\n")
    write_flux_model(model_directory, "seawater.FLUX", "import seawater")
    run = start_paused_run(PYTHONPATH=library_directory)
    run.cluster.stop_nodes()
    (library_directory / "seawater.py").write_text("FLUX = 1.0")
    run.assert_completion()


def test_lost_output_is_recomputed_after_harmless_upgrade(
    start_cluster, model_environment, model_directory, library_directory, tmp_path
):
    (library_directory / "seawater.py").write_text("FLUX = 1")
    write_slab_python_model(model_directory, "heat += seawater.FLUX", header="import seawater")
    environment = model_environment | {"PYTHONPATH": library_directory}
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=environment)
    run_id = cluster.submit_by_http(SLAB_JOB)
    cluster.wait_for_state(run_id, "complete")
    digest = cluster.read_json("fetch", run_id, "--step", 8)["sha256"]
    cluster.stop_nodes()
    paths = list(cluster.directory.rglob(digest))
    assert len(paths) == 2
    for path in paths:
        path.unlink()
    (library_directory / "seawater.py").write_text("FLUX = 1.0")
    cluster.start_nodes()
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == 8


def test_installed_shared_library_of_plugin_is_covered(
    start_paused_run, model_directory, library_directory, tmp_path
):
    library_path = library_directory / "libseawater.so"
    compile_library(library_path, "int get_flux(void) { return 1; }")
    fine_body = f"""
      if (first_step_index >= 4) fclose(fopen("{tmp_path}/paused.reached", "w"));
      while (first_step_index >= 4 && access(getenv("PAUSE_PATH"), F_OK) == 0) usleep(10000);
      state[0] += step_count * (first_step_index >= 4 ? get_flux() : 1);"""
    compile_slab_plugin(
        model_directory,
        fine_body,
        create_body=f'get_flux = dlsym(dlopen("{library_path}", RTLD_NOW), "get_flux");',
        header="#include <dlfcn.h>\nstatic int (*get_flux)(void);",
    )
    run = start_paused_run()
    run.cluster.stop_nodes()
    compile_library(library_path, "int get_flux(void) { return 100; }")
    run.assert_failure(f"the installed library {library_path}")


def test_library_that_constructor_loads_is_covered(start_paused_run, model_directory):
    compile_library(model_directory / "libkernel.so", "int get_flux(void) { return 1; }")
    init_body = 'self.flux = np.ctypeslib.load_library("libkernel", DIRECTORY).get_flux()'
    write_flux_model(model_directory, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    compile_library(model_directory / "libkernel.so", "int get_flux(void) { return 100; }")
    run.assert_failure("libkernel.so was edited")


def test_file_that_constructors_child_process_reads_is_covered(start_paused_run, model_directory):
    (model_directory / "flux.txt").write_text("1")
    init_body = 'self.flux = float(subprocess.check_output(["cat", DIRECTORY / "flux.txt"]))'
    write_flux_model(model_directory, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "flux.txt").write_text("100")
    run.assert_failure("flux.txt was edited")


@pytest.mark.parametrize("directory", ["DIRECTORY", 'pathlib.Path(os.environ["TMPDIR"])'])
def test_constructor_may_compile_a_library_to_other_bytes(
    start_paused_run, model_directory, directory
):
    (model_directory / "kernel.c").write_text("int build = BUILD; int get_flux(void) { return 1; }")
    header = """
def compile_kernel(directory):
    temporary_path = directory / str(os.getpid())
    options = ["-shared", "-fPIC", f"-DBUILD={os.getpid()}", "-o", temporary_path]
    subprocess.run(["cc", DIRECTORY / "kernel.c", *options], check=True)
    temporary_path.replace((directory / "libkernel").with_suffix(".so"))
    return np.ctypeslib.load_library("libkernel", directory)
"""
    init_body = f"self.kernel = compile_kernel({directory})"
    write_flux_model(model_directory, "self.kernel.get_flux()", header, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    run.assert_completion()


@pytest.mark.parametrize("changes_solver", [False, True])
def test_file_of_initial_state_may_change_after_the_first_slice(
    start_paused_run, model_directory, tmp_path, changes_solver
):
    path = tmp_path / "analysis.txt"
    path.write_text("0 0 1")
    members = f'    def get_initial_state(self): return {{"heat": np.loadtxt("{path}")[:2]}}'
    write_flux_model(
        model_directory, f'np.loadtxt("{path}")[2]', first_step_index=0, members=members
    )
    run = start_paused_run()
    run.cluster.stop_nodes()
    path.write_text("5 5 100" if changes_solver else "5 5 1")
    if changes_solver:
        run.assert_failure("give other bits than when the job was submitted")
    else:
        run.assert_completion()


def test_run_starts_only_from_the_validated_initial_state(
    start_cluster, model_environment, model_directory, tmp_path
):
    # Only the validation's constructor creates the directory.
    init_body = f'self.heat = os.system("mkdir {tmp_path}/validated")'
    members = '    def get_initial_state(self): return {"heat": np.full(2, self.heat)}'
    write_slab_python_model(model_directory, init_body=init_body, members=members)
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    status = cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "complete", "failed")
    assert "initial state has other bits" in status["error"]["message"]


def test_change_during_a_split_solve_fails_the_run(
    start_cluster, model_environment, model_directory, tmp_path
):
    paths = {name: tmp_path / name for name in ("FLUX_PATH", "PAUSE_PATH", "REACHED_PATH")}
    paths["FLUX_PATH"].write_text("1")
    paths["PAUSE_PATH"].touch()
    compile_slab_plugin(
        model_directory,
        "state[1] = state[0] += step_count * read_flux();",
        create_body="info->tiling = (PararealTiling){.shape = {1, 1, 2, 1}};",
        header=TILE_SOURCE,
        members=".advance_tile = advance_tile",
    )
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment | paths)
    job = SLAB_JOB | {"steps": 120, "cost": {"mode": "sleep", "step_cost_us": 100000}}
    run_id = cluster.submit_by_http(job)
    wait_until(paths["REACHED_PATH"].exists)
    cluster.wait_for_slices(run_id, 2)
    paths["FLUX_PATH"].write_text("100")
    paths["PAUSE_PATH"].unlink()
    status = cluster.wait_for_state(run_id, "complete", "failed")
    assert (status["state"], status["accepted_count"]) == ("failed", 2)


def test_build_id_stands_for_python_extension_module(model_directory, model_environment, make_job):
    (model_directory / "slab.build-id").write_text("1\n")
    # Any extension module will do, and one of the standard library needs no Python.h.
    extension_path = Path(shutil.copy(mmap.__file__, model_directory))
    write_slab_python_model(model_directory, header="import mmap")
    client, job_path = Client(environment=model_environment), make_job(**SLAB_JOB)
    digests = set()
    for _ in range(2):
        extension_path.write_bytes(extension_path.read_bytes() + b"another build")
        digests.add(client.read_json("run", job_path, "--in-process")["problem_sha256"])
    assert len(digests) == 1, digests
