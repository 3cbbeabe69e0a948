"""A run uses one build of a compiled model, and of each program that a model starts."""

import shutil
import sys

import pytest
from support.harness import read_state, write_job
from support.model_builders import compile_library, write_script

PLUGIN = r"""
#include <parareal/model.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

double get_library_rate(void);

static double read_rate(const char* command) {
  FILE* output = popen(command, "r");
  double rate = 0;
  if (fscanf(output, "%lf", &rate) != 1 || pclose(output) != 0) abort();
  return rate;
}

static int32_t create(const PararealConfig* config, PararealModelInfo* info, void** instance) {
  info->value_count = 1;
  return chdir(getenv("PARAREAL_MODEL_DIRECTORY"));
}

static int32_t write_initial_state(void* instance, double* state) { return *state = 0; }

static int32_t advance_fine(void* instance, double* state, int64_t first, int64_t count) {
  while (first > 0 && access("paused", F_OK) == 0) usleep(10000);
  *state += count * RATE;
  return 0;
}

const PararealModel* parareal_get_model(void) {
  static const PararealModel model = {1, "source", "1", create, NULL, write_initial_state,
                                      advance_fine};
  return &model;
}
"""
PYTHON_ADAPTER = """
import pathlib, subprocess, time
import numpy as np

DIRECTORY = pathlib.Path(__file__).parent

class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("mass", {"x": 1})

    def get_initial_state(self):
        return {"mass": np.zeros(1)}

    def advance_fine(self, state, first_step_index, step_count):
        while first_step_index > 0 and (DIRECTORY / "paused").exists():
            time.sleep(0.01)
        rate = float(subprocess.check_output([DIRECTORY / "launch.sh"], cwd=DIRECTORY))
        return {"mass": state["mass"] + step_count * rate}
"""


def install_plugin(directory, rate, *options):
    compile_library(directory / "source.so", PLUGIN, f"-DRATE={rate}", *options)


def install_executable(directory, rate):
    write_script(directory / "solver", f"echo {rate}")
    install_plugin(directory, 'read_rate("./solver")')


def install_linked_library(directory, rate):
    compile_library(directory / "librate.so", f"double get_library_rate(void) {{ return {rate}; }}")
    options = f"-L{directory}", "-lrate", "-Wl,-rpath,$ORIGIN"
    install_plugin(directory, "get_library_rate()", *options)


def install_namelist(directory, rate):
    (directory / "source.d").mkdir(exist_ok=True)
    (directory / "source.d/data").write_text(str(rate))
    install_plugin(directory, 'read_rate("cat source.d/data")')


def install_python_adapter(directory, rate):
    write_script(directory / "bin/ocean.x", f"echo {rate}")
    write_script(directory / "launch.sh", "bin/ocean.x")
    (directory / "source.model.py").write_text(PYTHON_ADAPTER)


@pytest.fixture
def environment(tmp_path):
    return {"PARAREAL_MODEL_DIRECTORY": tmp_path, "PARAREAL_PYTHON": sys.executable}


@pytest.fixture
def job(tmp_path):
    return write_job(
        tmp_path / "job.toml", steps=8, slices=4, tolerance=0, model={"name": "source"}
    )


def fetch_values(cluster, run_id, directory):
    cluster.run("fetch", run_id, "--partial", "--raw", directory)
    return [read_state(path)[0] for path in sorted(directory.glob("*.f64"))]


@pytest.mark.parametrize(
    "install_model",
    [
        install_plugin,
        install_executable,
        install_linked_library,
        install_namelist,
        install_python_adapter,
    ],
)
def test_replacement_during_a_run_never_mixes_two_programs(
    start_cluster, environment, job, tmp_path, install_model
):
    install_model(tmp_path, 3)
    (tmp_path / "paused").touch()
    cluster = start_cluster(2, environment=environment)
    run_id = cluster.submit(job)
    cluster.wait_for_slices(run_id, 1)
    install_model(tmp_path, 4)
    if install_model is install_plugin:  # Workers that have mapped the library can finish the run.
        cluster.stop_nodes()
        cluster.start_nodes()
    (tmp_path / "paused").unlink()
    cluster.run("wait", run_id, exit_code=1)
    assert fetch_values(cluster, run_id, tmp_path / "raw") == [6]


def test_rebuilt_plugin_regenerates_only_the_steps_that_it_reproduces(
    start_cluster, environment, job, tmp_path
):
    install_plugin(tmp_path, 3)
    cluster = start_cluster(2, environment=environment)
    run_id = cluster.complete_run(job)
    expected_digest = cluster.read_json("fetch", run_id, "--step", 3)["sha256"]

    install_plugin(tmp_path, 3, "-O2")
    assert "restart the nodes" in cluster.run("submit", job, exit_code=2).stderr
    assert cluster.read_json("fetch", run_id, "--step", 3)["sha256"] == expected_digest
    cluster.run("verify", run_id, "--recompute", "--serial")

    install_plugin(tmp_path, 4)
    for arguments in (["fetch", "--step", 3], ["verify", "--recompute"]):
        assert "source.so or a file" in cluster.run(*arguments, run_id, exit_code=2).stderr
    cluster.run("fetch", run_id, "--output", tmp_path / "run.nc")
    assert fetch_values(cluster, run_id, tmp_path / "raw") == [6, 12, 18, 24]


def test_separate_builds_cooperate_under_one_build_id(start_cluster, environment, job, tmp_path):
    other_directory = tmp_path / "other"
    other_directory.mkdir()
    install_plugin(tmp_path, 3)
    install_plugin(other_directory, 3, "-O2")
    cluster = start_cluster(2, environment=environment)
    config_path = cluster.directory / "node-1/node.toml"
    config_text = config_path.read_text()
    config_path.write_text(config_text.replace(str(tmp_path), str(other_directory)))
    cluster.stop_nodes()
    cluster.start_nodes()
    assert "source.build-id" in cluster.run("submit", job, exit_code=2).stderr

    (tmp_path / "source.build-id").write_text("revision 7")
    shutil.copy(tmp_path / "source.build-id", other_directory)
    cluster.stop_nodes()
    cluster.start_nodes()
    assert fetch_values(cluster, cluster.complete_run(job), tmp_path / "raw") == [6, 12, 18, 24]
