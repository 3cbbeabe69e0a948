"""Writes the fixture of test_upgrade.py with a release's executables. See README.md."""

import argparse
import json
import tempfile
from pathlib import Path

import netCDF4
import numpy as np
from stored_cluster import (
    RELEASE_DIRECTORY,
    compute_means_digest,
    extract_archive,
    start_stored_cluster,
    write_archive,
    write_manifest,
)
from support.harness import write_job

BASE_JOB = {"steps": 2400, "slices": 16, "owner": "analyst", "model": {"grid": [6, 5, 3]}}
METHODS = ("single-sweep", "multilevel", "windowed", "reduced-chain", "textbook")
ITERATIONS = {
    "throughput": {"tolerance": 1e-4},
    "latency": {"tolerance": 1e-4, "schedule": "latency", "splitting": False},
    **{method: {"tolerance": 1e-4, "scheme": {"method": method}} for method in METHODS},
    "serial": {"tolerance": 0},
}
SLOW_COST = {"cost": {"step_cost_us": 3000, "mode": "sleep"}}
CONTINUATION = {"continue_from": {"path": "step_000000100.f64", "step": 100}}
# A step inside slice 0, which every run has saved.
REGENERATED_STEP = 37
DATA_DIRECTORY = "/usr/share/ferret-vis/data"
REAL_INPUT_MODEL = {
    "region": {"longitude": [-20, -6], "latitude": [36, 44], "max_depth_m": 40},
    "inputs": {
        name: {"path": path, "variable": variable}
        for name, path, variable in [
            ("initial_temperature", f"{DATA_DIRECTORY}/levitus_climatology.cdf", "TEMP"),
            ("bathymetry", f"{DATA_DIRECTORY}/etopo20.cdf", "ROSE"),
            ("surface_temperature", f"{DATA_DIRECTORY}/coads_climatology.cdf", "SST"),
            ("eastward_velocity", "currents.nc", "uo"),
            ("northward_velocity", "currents.nc", "vo"),
        ]
    },
}
PLUGIN_MODEL = {"name": "cooling", "rate": 1e-4, "start_temperature": 90}
PYTHON_JOB = {"tolerance": 1e-4, "tolerances": {"mass": 1e-2}, "model": {"name": "decay"}}
# Its fine solution depends on config.tolerance and on a module beside it.
PYTHON_MODEL = """
import numpy as np
from decay_rates import RATE

class Model:
    version = "1"
    coarse_relative_cost = 0.01
    step_duration_s = 600

    def __init__(self, config):
        self.rate = RATE + config.tolerance
        config.add_variable("mass", {"x": 4}, units="kg")
        config.get_variable_scale("mass")

    def get_initial_state(self):
        return {"mass": np.arange(4) / 4}

    def advance_fine(self, state, first_step_index, step_count):
        for _ in range(step_count):
            state["mass"] *= 1 - self.rate
        return state

    def advance_coarse(self, state, first_step_index, step_count):
        return {"mass": state["mass"] / (1 + step_count * self.rate)}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-12
"""
MEANS = {"output": {"means": "day", "sampling": "hour"}}


def write_currents(path):
    """Divergent currents that cover the region of REAL_INPUT_MODEL."""
    axes = {
        "depth": ("m", [0, 50, 100]),
        "latitude": ("degrees_north", range(30, 51, 2)),
        "longitude": ("degrees_east", range(-26, 1, 2)),
    }
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as dataset:
        for name, (units, values) in axes.items():
            dataset.createDimension(name, len(values))
            dataset.createVariable(name, "f8", [name]).units = units
            dataset[name][:] = list(values)
        z, y, x = np.meshgrid(*[values for _, values in axes.values()], indexing="ij")
        for name, phase in {"uo": x / 5 + y / 7, "vo": x / 6 - y / 4}.items():
            dataset.createVariable(name, "f4", list(axes)).units = "m/s"
            dataset[name][:] = 0.1 * np.sin(phase) * np.exp(-z / 200)


def submit_job(cluster, job_directory, name, keys):
    """The run's name is also its request ID and the stem of its job file."""
    job_path = write_job(job_directory / f"{name}.toml", **BASE_JOB | keys)
    status = cluster.read_json("submit", job_path, "--request-id", name)
    assert keys["tolerance"] == 0 or not status["warnings"], (name, status["warnings"])
    return status["run_id"]


def create_ended_runs(cluster, job_directory):
    """Returns the IDs of the deleted runs."""
    deleted_run_ids = []
    for name, keys in ITERATIONS.items():
        cluster.run("wait", submit_job(cluster, job_directory, f"{name}-complete", keys))
        run_id = submit_job(cluster, job_directory, f"{name}-cancelled", keys | SLOW_COST)
        cluster.wait_for_slices(run_id, 1)
        assert cluster.read_json("cancel", run_id)["state"] == "cancelled"
        deleted_run_ids.append(submit_job(cluster, job_directory, f"{name}-deleted", keys))
        cluster.run("wait", deleted_run_ids[-1])
        cluster.run("delete", deleted_run_ids[-1])
    for name, model in {"real-input": REAL_INPUT_MODEL, "plugin": PLUGIN_MODEL}.items():
        keys = {"tolerance": 1e-3, "model": model}
        cluster.run("wait", submit_job(cluster, job_directory, f"{name}-complete", keys))
    keys = {"tolerance": 1e-4, "splitting": False} | MEANS
    run_id = submit_job(cluster, job_directory, "means-complete", keys)
    cluster.run("wait", run_id)
    keys |= {"continue_from": run_id, "model": {}}
    cluster.run("wait", submit_job(cluster, job_directory, "continued-means-complete", keys))
    cluster.run(
        "wait", submit_job(cluster, job_directory, "python-means-complete", PYTHON_JOB | MEANS)
    )
    # Without [output], and so without means.
    del keys["output"]
    cluster.run("wait", submit_job(cluster, job_directory, "continued-complete", keys))
    return deleted_run_ids


def create_unfinished_runs(cluster, job_directory):
    """Each starts from an uploaded state, so the fixture also holds a job's input."""
    first_job_path = job_directory / "serial-complete.toml"
    cluster.run("serial", first_job_path, "--step", 100, "--raw", job_directory)
    run_ids = [
        submit_job(cluster, job_directory, f"{name}-unfinished", keys | SLOW_COST | CONTINUATION)
        for name, keys in ITERATIONS.items()
    ]
    keys = {"tolerance": 0, "model": PLUGIN_MODEL} | SLOW_COST
    run_ids.append(submit_job(cluster, job_directory, "plugin-unfinished", keys))
    keys = PYTHON_JOB | SLOW_COST | {"tolerance": 0, "tolerances": {}}
    run_ids.append(submit_job(cluster, job_directory, "python-unfinished", keys))
    keys = {"tolerance": 1e-3, "model": REAL_INPUT_MODEL} | SLOW_COST | MEANS
    run_ids.append(submit_job(cluster, job_directory, "real-input-means-unfinished", keys))
    queued_run_ids = []
    for name, run_id in {"python": run_ids[-2], "means": run_ids[-1]}.items():
        keys = {"tolerance": 0, "continue_from": run_id, "model": {}}
        queued_run_ids.append(submit_job(cluster, job_directory, f"continued-{name}-queued", keys))
    for run_id in run_ids:
        cluster.wait_for_slices(run_id, 1)
    runs = {run["run_id"]: run for run in cluster.read_json("list")["runs"]}
    assert all(runs[run_id]["state"] == "queued" for run_id in queued_run_ids)
    for run_id in run_ids:
        assert runs[run_id]["accepted_count"] < BASE_JOB["slices"] // 2, runs[run_id]


def describe_run(cluster, run):
    """Waits for the run's outcome, and returns what a later release must report for it."""
    run_id = run["run_id"]
    exit_code = 1 if run["state"] == "cancelled" else 0
    *events, _ = cluster.read_json_lines("watch", run_id, exit_code=exit_code)
    status = cluster.read_json("status", run_id)
    step = REGENERATED_STEP
    if run["name"].removesuffix("-unfinished") in ITERATIONS:
        step += CONTINUATION["continue_from"]["step"]
    if run["name"].startswith("continued"):
        step += BASE_JOB["steps"]
    means_path = cluster.directory.parent / f"{run_id}.nc"
    keys = "run_id name owner state accepted_count error_bound problem_sha256 submitted_at_ms"
    return {
        "status": {key: status[key] for key in keys.split()},
        "slice_sha256s": [event["sha256"] for event in events],
        "method": status["scheme"]["method"],
        "means_sha256": compute_means_digest(cluster, run_id, means_path)
        if "means" in run["name"]
        else None,
        "step": step,
        "step_sha256": cluster.read_json("fetch", run_id, "--partial", "--step", step)["sha256"],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="the release's version or commit")
    version = parser.parse_args().version
    archive_path = RELEASE_DIRECTORY / f"{version}.tar.xz"
    with tempfile.TemporaryDirectory() as stored, tempfile.TemporaryDirectory() as resumed:
        directory = Path(stored)
        (directory / "jobs").mkdir()
        write_currents(directory / "jobs" / "currents.nc")
        (directory / "models").mkdir()
        (directory / "models" / "decay.model.py").write_text(PYTHON_MODEL)
        (directory / "models" / "decay_rates.py").write_text("RATE = 1e-4\n")
        write_manifest(directory)
        with start_stored_cluster(directory, "--solve-slots", 8) as cluster:
            deleted_run_ids = create_ended_runs(cluster, directory / "jobs")
            create_unfinished_runs(cluster, directory / "jobs")
            cluster.kill_node(0)  # Leaves a write-ahead log to recover.
        write_archive(directory, archive_path)

        extract_archive(archive_path, Path(resumed))
        with start_stored_cluster(Path(resumed)) as cluster:
            runs = [describe_run(cluster, run) for run in cluster.read_json("list")["runs"]]
    expected = {"runs": runs, "deleted_run_ids": deleted_run_ids}
    (RELEASE_DIRECTORY / f"{version}.json").write_text(json.dumps(expected, indent=1) + "\n")


if __name__ == "__main__":
    main()
