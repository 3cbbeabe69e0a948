"""A Python model is one program in every process: its files, modules and hash seed."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from support.harness import Client, read_state, write_job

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
# The file that defines RATE, and the model's code that reads it.
SOURCES = {
    "module": ("rates.py", {"header": "from rates import RATE"}),
    "package": ("physics/rates.py", {"header": "from physics.rates import RATE"}),
    "deferred": ("rates.py", {"statement": "from rates import RATE"}),
    "computed": ("rates.py", {"header": "RATE = importlib.import_module('rates').RATE"}),
    "data": ("rates", {"header": "exec(pathlib.Path(__file__).with_name('rates').read_text())"}),
}


@pytest.fixture
def environment(tmp_path):
    return {"PARAREAL_MODEL_DIRECTORY": tmp_path, "PARAREAL_PYTHON": sys.executable}


def write_model(directory, header="", statement="", **keys):
    """Returns the path of a job of 8 steps."""
    (directory / "source.model.py").write_text(MODEL.format(header=header, statement=statement))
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


def test_module_outside_the_digest_is_refused(environment, tmp_path):
    (tmp_path / "rates.py").write_text("RATE = 3")
    job = write_model(tmp_path, statement="RATE = importlib.import_module('rates').RATE")
    process = Client(environment=environment).run("serial", job, "--step", 1, exit_code=1)
    assert "expected an import statement for 'rates'" in process.stderr


def test_string_hashes_are_equal_in_every_process(environment, tmp_path):
    job = write_model(tmp_path, "RATE = float(hash('river'))")
    seeds = [{}, {"PYTHONHASHSEED": "random"}, {"PYTHONHASHSEED": 7}]
    assert len({solve_serially(environment | seed, job) for seed in seeds}) == 1


@pytest.mark.parametrize(("file_name", "code"), SOURCES.values(), ids=SOURCES)
def test_edited_file_computes_nothing_for_a_stored_run(
    start_cluster, environment, tmp_path, file_name, code
):
    path = tmp_path / file_name
    path.parent.mkdir(exist_ok=True)
    path.write_text("RATE = 3")
    job = write_model(tmp_path, **code)
    cluster = start_cluster(2, environment=environment)
    run_id = cluster.complete_run(job)
    (tmp_path / "unrelated.py").write_text("RATE = 5")
    cluster.run("fetch", run_id, "--step", 1)

    path.write_text("RATE = 4")
    assert "was edited" in cluster.run("fetch", run_id, "--step", 1, exit_code=2).stderr
    assert "restart the nodes" in cluster.run("submit", job, exit_code=2).stderr
    cluster.run("fetch", run_id, "--output", tmp_path / "run.nc", "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == 24


def test_data_that_the_constructor_reads_belongs_to_the_run(start_cluster, environment, tmp_path):
    job = write_model(tmp_path, statement="RATE = self.rate")
    path = tmp_path / "source.model.py"
    statement = "self.rate = np.loadtxt(pathlib.Path(__file__).with_name('rates.csv'))"
    path.write_text(path.read_text().replace("config.add", f"{statement}; config.add"))
    (tmp_path / "rates.csv").write_text("3")
    cluster = start_cluster(2, environment=environment)
    run_id = cluster.complete_run(job)

    (tmp_path / "rates.csv").write_text("4")
    assert "rates.csv was edited" in cluster.run("fetch", run_id, "--step", 1, exit_code=1).stderr
    cluster.run("fetch", run_id, "--output", tmp_path / "run.nc")
    cluster.run("fetch", cluster.complete_run(job), "--raw", tmp_path / "raw")
    assert read_state(tmp_path / "raw/slice_00003.f64")[0] == 32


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
    header = f"import ctypes; RATE = ctypes.CDLL('{tmp_path}/lib/extension.so').call_library()"
    assert solve_serially(environment, write_model(tmp_path, header)) == 24


def test_edit_during_a_run_never_mixes_two_programs(start_cluster, environment, tmp_path):
    cost = {"step_cost_us": 1_000_000, "mode": "sleep"}
    job = write_model(tmp_path, "RATE = 3", cost=cost)
    cluster = start_cluster(4, environment=environment)
    run_id = cluster.submit(job)
    cluster.wait_for_slices(run_id, 1)
    write_model(tmp_path, "RATE = 4")
    # Workers that loaded the model before the edit could finish the run.
    for node in cluster.nodes:
        for path in Path(f"/proc/{node['pid']}/task").glob("*/children"):
            for worker_pid in path.read_text().split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(worker_pid), signal.SIGKILL)
    cluster.run("wait", run_id, exit_code=1)
    status = cluster.read_json("status", run_id)
    assert "source.model.py or a file that it uses was edited" in status["error"]["message"]
    cluster.run("fetch", run_id, "--partial", "--raw", tmp_path / "raw")
    values = [read_state(path)[0] for path in sorted((tmp_path / "raw").glob("*.f64"))]
    assert values == [6, 12, 18, 24][: status["accepted_count"]]

    cluster.stop_nodes()
    cluster.start_nodes()
    assert cluster.read_json("verify", cluster.complete_run(job), "--serial")["verified"]
