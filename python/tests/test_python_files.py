"""Relative paths, temporary files and open files of the Python client."""

import gc
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import parareal
import pytest
from parareal._netcdf_lock import NETCDF_LOCK
from support.command_models import COUNTER_MODEL, write_counter_job
from support.harness import BINARY_DIRECTORY, REPOSITORY, poll_until, wait_until
from support.model_builders import write_slab_python_model

FETCH_SCRIPT = """
import signal, sys, parareal
signal.signal(signal.SIGINT, signal.default_int_handler)
config_path, executable, run_id, output_path = sys.argv[1:]
run = parareal.Client(config_path, executable=executable).get_run(run_id)
run.fetch_netcdf(output_path, every=90)
"""


@pytest.fixture(autouse=True)
def select_model_interpreter(monkeypatch):
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)


def make_python_client(cluster):
    return parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")


def test_model_directory_is_relative_to_the_working_directory(cluster, tmp_path, monkeypatch):
    run_id = cluster.complete_run(write_counter_job(tmp_path / "job.toml", {"name": "counter"}))
    monkeypatch.chdir(tmp_path)
    model = {"name": "counter", "directory": COUNTER_MODEL["directory"]}
    job = {"steps": 8, "slices": 4, "continue_from": run_id, "model": model}
    make_python_client(cluster).submit_job(job).wait_until_complete()
    model = {key: value for key, value in COUNTER_MODEL.items() if key != "directory"}
    ensemble = {"values": {"model.directory": ["counter", "./counter"]}}
    job = {"steps": 8, "slices": 4, "model": model, "ensemble": ensemble}
    make_python_client(cluster).submit_ensemble(job).wait_until_complete()


def test_interrupted_fetch_removes_its_temporary_file(cluster, tmp_path):
    write_slab_python_model(tmp_path, step_body="time.sleep(0.05)")
    job = {"steps": 100, "slices": 1, "model": {"source": tmp_path / "slab.model.py"}}
    run_id = make_python_client(cluster).submit_job(job).run_id
    cluster.run("wait", run_id)
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    arguments = [cluster.config_path, BINARY_DIRECTORY / "parareal", run_id]
    with subprocess.Popen(
        [sys.executable, "-B", "-c", FETCH_SCRIPT, *arguments, output_directory / "run.nc"],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python")},
        start_new_session=True,
    ) as process:
        wait_until(lambda: os.listdir(output_directory))
        time.sleep(2)  # The regeneration of step 90 takes 4.5 s.
        os.killpg(process.pid, signal.SIGINT)

    def list_temporary_names():
        return set(os.listdir(output_directory)) - {"run.nc"}

    assert poll_until(lambda: not list_temporary_names(), 5), list_temporary_names()


def test_dataset_that_is_dropped_beside_another_thread_closes_its_file(cluster, make_job, tmp_path):
    run = make_python_client(cluster).get_run(cluster.complete_run(make_job()))
    datasets = [run.open_dataset(tmp_path / "result.nc")]
    with NETCDF_LOCK, ThreadPoolExecutor(1) as executor:
        executor.submit(datasets.clear).result()
        executor.submit(gc.collect).result()
    run.open_dataset(tmp_path / "other.nc").close()
    open_paths = [path.resolve() for path in Path("/proc/self/fd").iterdir()]
    assert tmp_path / "result.nc" not in open_paths, "the file is still open"
