"""Writes the fixture of test_upgrade.py with a release's executables. See README.md."""

import argparse
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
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
SLOW_COST = {"cost": {"step_cost_us": 4000, "mode": "sleep"}}
CONTINUATION = {"continue_from": {"path": "step_000000100.f64", "step": 100, "new_chain": True}}
# A step inside slice 0, which every run has saved.
REGENERATED_STEP = 37
DATA_DIRECTORY = "/usr/share/ferret-vis/data"
REAL_INPUTS = {
    name: {"path": path, "variable": variable}
    for name, path, variable in [
        ("initial_temperature", f"{DATA_DIRECTORY}/levitus_climatology.cdf", "TEMP"),
        ("bathymetry", f"{DATA_DIRECTORY}/etopo20.cdf", "ROSE"),
        ("surface_temperature", f"{DATA_DIRECTORY}/coads_climatology.cdf", "SST"),
        ("eastward_velocity", "currents.nc", "uo"),
        ("northward_velocity", "currents.nc", "vo"),
    ]
}
REAL_INPUTS["eastward_velocity"]["max_adjustment"] = 0.84
REAL_INPUT_MODEL = {
    "region": {"longitude": [-20, -6], "latitude": [36, 44], "max_depth_m": 40},
    "inputs": REAL_INPUTS,
}
DATED_INPUT_MODEL = REAL_INPUT_MODEL | {
    "start_date": "2021-03-02",
    "inputs": REAL_INPUTS | {"surface_temperature": {"path": "dated.nc", "variable": "sst"}},
}
MEANS = {"output": {"means": "day", "sampling": "hour"}}
# Each has a complete and an unfinished run.
JOBS_WITH_FILES = {
    "dated-input-means": {"tolerance": 1e-3, "model": DATED_INPUT_MODEL} | MEANS,
}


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


def write_dated_forcing(path):
    """Daily means from 2021-03-01 on that cover the region of REAL_INPUT_MODEL."""
    axes = {
        "time": ("days since 2021-03-01", np.arange(60) + 0.5),
        "latitude": ("degrees_north", np.arange(30, 51, 4)),
        "longitude": ("degrees_east", np.arange(-26, 3, 4)),
    }
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as dataset:
        for name, (units, values) in axes.items():
            dataset.createDimension(name, len(values))
            dataset.createVariable(name, "f8", [name]).units = units
            dataset[name][:] = values
        dataset["time"].setncatts({"calendar": "standard", "bounds": "time_bounds"})
        dataset.createDimension("bound", 2)
        bounds = dataset.createVariable("time_bounds", "f8", ["time", "bound"])
        bounds[:] = dataset["time"][:][:, None] + [-0.5, 0.5]
        day, y, x = np.meshgrid(*[values for _, values in axes.values()], indexing="ij")
        temperature = dataset.createVariable("sst", "f4", list(axes))
        temperature.setncatts({"units": "degC", "cell_methods": "time: mean"})
        temperature[:] = 30 - y / 3 + np.sin(x / 7 + day / 3)


def submit_job(cluster, job_directory, name, keys):
    """The run's name is also its request ID and the stem of its job file."""
    job_path = write_job(job_directory / f"{name}.toml", **BASE_JOB | keys)
    status = cluster.read_json("submit", job_path, "--request-id", name)
    assert keys["tolerance"] == 0 or not status["warnings"], (name, status["warnings"])
    return status["run_id"]


def submit_jobs(cluster, job_directory, jobs):
    """Submits them concurrently. `jobs` and the returned run IDs are indexed by name."""
    with ThreadPoolExecutor(len(jobs)) as executor:
        run_ids = executor.map(partial(submit_job, cluster, job_directory), jobs, jobs.values())
        return dict(zip(jobs, run_ids, strict=True))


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
    keys = {"tolerance": 1e-3, "model": REAL_INPUT_MODEL}
    cluster.run("wait", submit_job(cluster, job_directory, "real-input-complete", keys))
    keys = {"tolerance": 1e-4, "splitting": False} | MEANS
    run_id = submit_job(cluster, job_directory, "means-complete", keys)
    cluster.run("wait", run_id)
    keys |= {"continue_from": run_id, "model": {}}
    cluster.run("wait", submit_job(cluster, job_directory, "continued-means-complete", keys))
    # Without [output], and so without means.
    del keys["output"]
    cluster.run("wait", submit_job(cluster, job_directory, "continued-complete", keys))
    for name, keys in JOBS_WITH_FILES.items():
        cluster.run("wait", submit_job(cluster, job_directory, f"{name}-complete", keys))
    keys = {"tolerance": 0, "retention_days": 36500}
    cluster.run("wait", submit_job(cluster, job_directory, "retained-complete", keys))
    keys = {"tolerance": 1e-4, "splitting": False} | MEANS | SLOW_COST
    run_id = submit_job(cluster, job_directory, "means-cancelled", keys)
    cluster.wait_for_slices(run_id, 2)
    assert cluster.read_json("cancel", run_id)["state"] == "cancelled"
    return deleted_run_ids


def create_run_from_restart_file(cluster, job_directory):
    """The run inherits a positive error bound, and has no predecessor."""
    (run,) = (run for run in cluster.read_json("list")["runs"] if run["name"] == "means-complete")
    cluster.run("fetch", run["run_id"], "--restart", job_directory / "restart.nc")
    source = {"path": "restart.nc"}
    keys = {"tolerance": 1e-4, "splitting": False, "continue_from": source}
    run_id = submit_job(cluster, job_directory, "continued-file-complete", keys)
    cluster.run("wait", run_id)
    status = cluster.read_json("status", run_id)
    assert status["error_bound"] > status["own_error_bound"]


def create_unfinished_runs(cluster, job_directory):
    """The runs of ITERATIONS start from an uploaded state."""
    first_job_path = job_directory / "serial-complete.toml"
    cluster.run("serial", first_job_path, "--step", 100, "--raw", job_directory)
    jobs = JOBS_WITH_FILES | {
        "real-input-means": {"tolerance": 1e-3, "model": REAL_INPUT_MODEL} | MEANS,
        "retained": {"tolerance": 0, "retention_days": 14},
        **{name: keys | CONTINUATION for name, keys in ITERATIONS.items()},
    }
    jobs = {f"{name}-unfinished": keys | SLOW_COST for name, keys in jobs.items()}
    run_ids = submit_jobs(cluster, job_directory, jobs)
    source = run_ids["real-input-means-unfinished"]
    queued_jobs = {"continued-means-queued": {"tolerance": 0, "continue_from": source, "model": {}}}
    submit_jobs(cluster, job_directory, queued_jobs)
    for run_id in run_ids.values():
        cluster.wait_for_slices(run_id, 1)
    runs = {run["name"]: run for run in cluster.read_json("list")["runs"]}
    assert all(runs[name]["state"] == "queued" for name in queued_jobs)
    for name in jobs:
        assert runs[name]["accepted_count"] < BASE_JOB["slices"] // 2, runs[name]


def describe_run(cluster, run):
    """Waits for the run's outcome, and returns what a later release must report for it."""
    run_id = run["run_id"]
    exit_code = 1 if run["state"] in ("cancelled", "failed") else 0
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
    parser.add_argument("version", help="the release's version, such as 0.4.0")
    version = parser.parse_args().version
    archive_path = RELEASE_DIRECTORY / f"{version}.tar.xz"
    with tempfile.TemporaryDirectory() as stored, tempfile.TemporaryDirectory() as resumed:
        directory = Path(stored)
        (directory / "jobs").mkdir()
        write_currents(directory / "jobs" / "currents.nc")
        write_dated_forcing(directory / "jobs" / "dated.nc")
        write_manifest(directory)
        with start_stored_cluster(directory, "--solve-slots", 24) as cluster:
            deleted_run_ids = create_ended_runs(cluster, directory / "jobs")
            create_run_from_restart_file(cluster, directory / "jobs")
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
