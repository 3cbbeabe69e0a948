"""The ocean ends at model.region.max_depth_m."""

from pathlib import Path

import numpy as np
import pytest
import xarray
from support.harness import Cluster, write_job
from support.netcdf_files import make_dataset, make_input, read_initial_state

EDGES_M = np.array([0.0, 50, 300, 750, 1250, 1750, 2500, 3500])


def make_column(has_bounds: bool) -> xarray.Dataset:
    dataset = make_dataset(10, depth=(0.0, 100, 500, 1000, 1500, 2000, 3000))
    if has_bounds:
        dataset["depth_bounds"] = (("depth", "nv"), np.transpose([EDGES_M[:-1], EDGES_M[1:]]))
        dataset.depth.attrs["bounds"] = "depth_bounds"
    return dataset


@pytest.mark.parametrize("has_bounds", [True, False])
@pytest.mark.parametrize("max_depth_m", [1600, 2000, 2200])
def test_ocean_ends_at_its_maximum_depth(
    tmp_path: Path, has_bounds: bool, max_depth_m: float
) -> None:
    def read_result(depth_m: float) -> xarray.Dataset:
        region = {"max_depth_m": depth_m}
        return read_initial_state(tmp_path, make_column(has_bounds), region=region)[0]

    result = read_result(max_depth_m)
    assert result.depth_bounds.values[-1, 1] == max_depth_m
    ratio = result.ocean_heat_content.item() / read_result(1750).ocean_heat_content.item()
    assert 1750 * ratio == pytest.approx(max_depth_m)


@pytest.mark.parametrize("has_bounds", [True, False])
@pytest.mark.parametrize("first_depth_m", [2000, 2250])
@pytest.mark.parametrize("source", ["run", "path"])
def test_continuation_keeps_its_last_layer(
    cluster: Cluster, tmp_path: Path, has_bounds: bool, first_depth_m: float, source: str
) -> None:
    """With the whole layer, the first run is as 0.5.0 stored it for max_depth_m = 2000."""
    bottom_m = 2500 if has_bounds and first_depth_m > 2000 else first_depth_m
    make_column(has_bounds).to_netcdf(tmp_path / "input.nc")

    def fetch_result(name: str, max_depth_m: float, **keys: object) -> str:
        model = {
            "dt_s": 1,
            "region": {"max_depth_m": max_depth_m},
            "inputs": {"initial_temperature": make_input()},
        }
        job_path = write_job(tmp_path / "job.toml", steps=2, slices=1, model=model, **keys)
        run_id = cluster.complete_run(job_path)
        cluster.run("fetch", run_id, "--output", tmp_path / name)
        cluster.run("fetch", run_id, "--restart", tmp_path / f"restart_{name}")
        assert xarray.load_dataset(tmp_path / name).depth_bounds.values[-1, 1] == bottom_m
        return run_id

    run_id = fetch_result("first.nc", bottom_m)
    start = {"run": run_id} if source == "run" else {"path": "restart_first.nc"}
    fetch_result("second.nc", 2000, continue_from=start)
