"""Jobs with dated forcing, and the data sets that store it."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from support import faults
from support.harness import Client, Cluster, compute_digests, format_toml
from support.netcdf_files import make_dataset, make_input

StartCluster = Callable[..., Cluster]
Table = dict[str, Any]
DAY_COUNT = 200
# A record of the currents has 256 KiB, so a part has 16 days.
REGION = {"longitude": [0, 64], "latitude": [-32, 32], "resolution_degrees": 1}


def write_forcing(directory: Path, seed: int = 1, day_count: int = DAY_COUNT) -> None:
    """Writes input.nc, with daily records from 1 January 2021."""
    axes = {"depth": 200.0 * np.arange(1, 9) - 195, "lat": (-32.0, 32.0), "lon": (0.0, 64.0)}
    speeds = np.random.default_rng(seed).uniform(-0.2, 0.2, (2, day_count, 8, 2, 2))
    dataset = make_dataset(15 + 10 * speeds[0], **axes)
    dataset["uo"] = (dataset.thetao.dims, speeds[0], {"units": "m/s"})
    dataset["vo"] = (dataset.thetao.dims, speeds[1], {"units": "m/s"})
    days = np.datetime64("2021-01-01T12") + 24 * np.arange(day_count)
    dataset.assign_coords(time=days.astype("datetime64[ns]")).to_netcdf(directory / "input.nc")


def make_file_inputs(first_day: int = 0, **keys: object) -> Table:
    """`keys` apply to the inputs that vary in time."""
    return {
        "initial_temperature": make_input(time_index=first_day),
        "eastward_velocity": make_input("uo", allow_adjustment=True, **keys),
        "northward_velocity": make_input("vo", **keys),
        "boundary_temperature": make_input(edges=["west"], **keys),
        "surface_temperature": make_input(**keys),
    }


def write_forced_job(directory: Path, inputs: Table, **keys: object) -> Path:
    """Writes a job of 20 days."""
    model: Table = {"dt_s": 21600, "convection": False, "inputs": inputs}
    if "initial_temperature" in inputs and "data_set" not in inputs:
        model["region"] = REGION
    path = directory / f"job-{len(list(directory.glob('job-*.toml')))}.toml"
    path.write_text(format_toml({"steps": 80, "slices": 4, "tolerance": 0, "model": model} | keys))
    return path


def import_forcing(
    client: Client, directory: Path, *options: object, name: str = "forcing", **keys: Any
) -> Any:
    job_path = write_forced_job(directory, make_file_inputs(**keys))
    return client.read_json("input", "import", job_path, "--name", name, *options)


def solve_serially(client: Client, job_path: Path) -> list[str]:
    client.run("serial", job_path, "--raw", job_path.with_suffix(""))
    return list(compute_digests(job_path.with_suffix("")))


def list_slice_digests(cluster: Cluster, *run_ids: str) -> list[str]:
    return [event["sha256"] for run_id in run_ids for event in cluster.get_accepted_events(run_id)]


def list_data_sets(client: Client) -> dict[str, Table]:
    return {entry["name"]: entry for entry in client.read_json("input", "list")["data_sets"]}


def list_blobs(cluster: Cluster, name: str = "forcing") -> dict[str, int]:
    """The sizes of the data set's blobs, by digest."""
    response = cluster.send_request(0, "GET", f"/v1/data-sets/{name}?blobs=1")
    assert response.status == 200, response
    return {blob["sha256"]: blob["size_bytes"] for blob in response.body["blobs"]}


def find_blob_files(cluster: Cluster, digest: str) -> dict[int, Path]:
    """By node index."""
    paths = (faults.get_blob_path(cluster, index, digest) for index in range(len(cluster.nodes)))
    return {index: path for index, path in enumerate(paths) if path.exists()}
