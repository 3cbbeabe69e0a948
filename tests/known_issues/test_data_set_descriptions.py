"""Data sets that lack what a job needs to check them."""

import hashlib
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from support.harness import Cluster, write_job
from support.netcdf_files import make_dataset, make_input
from support.scenarios import assert_promise, known_issue

Table = dict[str, Any]
AXES = {"lat": np.arange(0.125, 4, 0.25), "lon": np.arange(0.125, 8, 0.25)}
REGION = {"longitude": [0, 8], "latitude": [0, 4], "resolution_degrees": 1}


def write_inputs_job(directory: Path, inputs: Table) -> Path:
    model = {"dt_s": 1, "inputs": inputs} | ({} if "data_set" in inputs else {"region": REGION})
    return write_job(directory / "job.toml", steps=1, slices=1, model=model)


def import_inputs(cluster: Cluster, directory: Path, name: str, inputs: Table) -> None:
    cluster.run("input", "import", write_inputs_job(directory, inputs), "--name", name)


def copy_data_set(
    cluster: Cluster, source_name: str, name: str, edit_description: Callable[[Table], None]
) -> None:
    """With the description that 0.5.0 wrote for the same files."""

    def call_api(method: str, path: str, body: Table | bytes | None = None) -> Any:
        response = cluster.send_request(0, method, f"/v1/{path}", body)
        assert response.status == 200, response
        return response.body

    source = call_api("POST", "data-sets", {"name": source_name})
    edit_description(source["description"])
    blobs = [{key: blob[key] for key in ("sha256", "size_bytes")} for blob in source["blobs"]]
    data_set_id = call_api("POST", "data-sets", {"name": name})["data_set_id"]
    call_api("POST", f"data-sets/{data_set_id}/blobs", {"blobs": blobs})
    content = json.dumps({"description": source["description"], "blobs": blobs}).encode()
    digest = hashlib.sha256(content).hexdigest()
    call_api("PUT", f"blobs/{digest}", content)
    call_api("PUT", f"data-sets/{data_set_id}/content", {"sha256": digest})


def read_refusal(cluster: Cluster, directory: Path, inputs: Table) -> str:
    return cluster.run("inputs", write_inputs_job(directory, inputs), exit_code=None).stderr


@known_issue("input-121")
def test_data_set_of_0_5_0_keeps_its_scalar_time(cluster: Cluster, tmp_path: Path) -> None:
    dataset = make_dataset(10, **AXES).assign_coords(time=np.datetime64("2019-07-01", "ns"))
    dataset.to_netcdf(tmp_path / "input.nc")
    import_inputs(cluster, tmp_path, "dated", {"initial_temperature": make_input()})
    assert "start_date" in read_refusal(cluster, tmp_path, {"data_set": "dated"})
    copy_data_set(cluster, "dated", "undated", lambda table: table.update(initial_date={}))
    refusal = read_refusal(cluster, tmp_path, {"data_set": "undated"})
    assert_promise("start_date" in refusal, "July runs as January")


@known_issue("input-123")
def test_zeros_on_a_small_island_of_a_flux_of_0_5_0_need_a_key(
    cluster: Cluster, tmp_path: Path
) -> None:
    dataset = make_dataset(10, **AXES)
    for name, value, land_value, units in (("floor", 50, np.nan, "m"), ("flux", 200, 0, "W/m2")):
        values = np.full((16, 32), float(value))
        values[5, 9] = land_value
        dataset[name] = (("lat", "lon"), values, {"units": units, "positive": "down"})
    dataset.to_netcdf(tmp_path / "input.nc")
    basin, forcing = {"bathymetry": make_input("floor")}, {"surface_heat_flux": make_input("flux")}
    assert "land_value" in read_refusal(cluster, tmp_path, basin | forcing)
    import_inputs(cluster, tmp_path, "island", basin)
    import_inputs(cluster, tmp_path, "flux", forcing)
    assert "fill value" in read_refusal(cluster, tmp_path, {"data_set": ["island", "flux"]})

    def remove_zero_pattern(description: Table) -> None:
        del description["report"]["inputs"]["surface_heat_flux"]["zero_pattern"]

    copy_data_set(cluster, "flux", "old_flux", remove_zero_pattern)
    refusal = read_refusal(cluster, tmp_path, {"data_set": ["island", "old_flux"]})
    assert_promise(refusal, "the island's zero is in the mean of its cell")


@known_issue("input-234")
def test_separate_data_sets_of_0_5_0_limit_their_dry_water(
    cluster: Cluster, tmp_path: Path
) -> None:
    dataset = make_dataset(np.where(AXES["lon"] < 4, np.nan, 10), **AXES)
    dataset["floor"] = (("lat", "lon"), np.full((16, 32), 10.0), {"units": "m"})
    dataset.to_netcdf(tmp_path / "input.nc")
    inputs = {"bathymetry": make_input("floor"), "initial_temperature": make_input()}

    def remove_dry_water(description: Table) -> None:
        for report in description["report"]["inputs"].values():
            del report["dry_water"]

    for name, table in inputs.items():
        import_inputs(cluster, tmp_path, name, {name: table})
        copy_data_set(cluster, name, f"old_{name}", remove_dry_water)
    assert "max_dry_fraction" in read_refusal(cluster, tmp_path, {"data_set": list(inputs)})
    refusal = read_refusal(cluster, tmp_path, {"data_set": [f"old_{name}" for name in inputs]})
    assert_promise("max_dry_fraction" in refusal, "half of the water became land")
