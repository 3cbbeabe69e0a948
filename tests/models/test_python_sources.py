"""A Python model is one program in every process: its files, modules and hash seed."""

import subprocess
import sys

import pytest
from support.harness import Client, read_state, write_job
from support.model_builders import declare_files

MODEL = """
import importlib, pathlib
import numpy as np
{header}

class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("mass", {{"x": 1}})

    def get_initial_state(self):
        return {{"mass": np.zeros(1)}}

    def advance_fine(self, state, first_step_index, step_count):
        {statement}
        return {{"mass": state["mass"] + step_count * RATE}}
"""


@pytest.fixture
def environment(tmp_path):
    return {"PARAREAL_MODEL_DIRECTORY": tmp_path, "PARAREAL_PYTHON": sys.executable}


def write_model(directory, header="", statement="", **keys):
    """Returns the path of a job of 8 steps."""
    (directory / "source.model.py").write_text(MODEL.format(header=header, statement=statement))
    declare_files(directory, "source", paths=[path.name for path in directory.iterdir()])
    keys |= {"steps": 8, "slices": 4, "tolerance": 0, "model": {"name": "source"}}
    return write_job(directory / "job.toml", **keys)


def solve_serially(environment, job):
    Client(environment=environment).run("serial", job, "--raw", job.parent / "raw")
    return read_state(job.parent / "raw/slice_00003.f64")[0]


@pytest.mark.parametrize("name", ["statistics", "signal", "numbers", "yaml"])
def test_local_module_precedes_an_installed_one(environment, tmp_path, name):
    (tmp_path / f"{name}.py").write_text("RATE = 3")
    assert solve_serially(environment, write_model(tmp_path, f"from {name} import RATE")) == 24


def test_local_module_with_a_built_in_name_is_refused(environment, tmp_path):
    (tmp_path / "time.py").write_text("RATE = 3")
    job = write_model(tmp_path, "import time")
    process = Client(environment=environment).run("serial", job, "--step", 1, exit_code=2)
    assert "time.py; rename it" in process.stderr


def test_string_hashes_are_equal_in_every_process(environment, tmp_path):
    job = write_model(tmp_path, "RATE = float(hash('river'))")
    seeds = [{}, {"PYTHONHASHSEED": "random"}, {"PYTHONHASHSEED": 7}]
    assert len({solve_serially(environment | seed, job) for seed in seeds}) == 1


def test_model_gets_the_shared_libraries_of_its_interpreter(environment, tmp_path):
    # As in a conda environment, the library's name equals that of one that the client has loaded.
    (tmp_path / "lib").mkdir()
    for source, options in {
        "int get_rate(void) { return 3; }": "-o lib/libstdc++.so.6 -Wl,-soname,libstdc++.so.6",
        "int get_rate(void); int call_library(void) { return get_rate(); }": (
            "-o lib/extension.so -Llib -l:libstdc++.so.6 -Wl,-rpath,$ORIGIN"
        ),
    }.items():
        command = ["cc", "-shared", "-fPIC", "-xc", "-", *options.split()]
        subprocess.run(command, input=source, text=True, cwd=tmp_path, check=True)
    path = "pathlib.Path(__file__).parent / 'lib/extension.so'"
    header = f"import ctypes; RATE = ctypes.CDLL({path}).call_library()"
    assert solve_serially(environment, write_model(tmp_path, header)) == 24


def test_new_run_fails_on_a_masked_value(cluster, environment, tmp_path):
    (directory := tmp_path / "model").mkdir()
    write_model(directory, statement='return {"mass": np.ma.array([1.0], mask=True)}')
    model = {"source": str(directory / "source.model.py")}
    job = write_job(tmp_path / "job.toml", steps=8, slices=4, tolerance=0, model=model)
    client = cluster.make_client(0)
    client.environment = environment
    status = cluster.wait_for_state(client.submit(job), "failed", "complete")
    assert "masked values" in status["error"]["message"]
