"""Input files that are misread, or refused although they are unambiguous."""

import numpy as np
from support.harness import write_job
from support.netcdf_files import (
    STILL_LAYER,
    make_dataset,
    make_input,
    make_records,
    read_initial_state,
)
from support.scenarios import assert_promise, known_issue


@known_issue("input-126")
def test_ocean_ends_at_its_maximum_depth(tmp_path):
    dataset = make_dataset(10, depth=(0.0, 100, 500, 1000, 1500, 2000, 3000))
    edges_m = np.array([0.0, 50, 300, 750, 1250, 1750, 2500, 3500])
    dataset["depth_bounds"] = (("depth", "nv"), np.transpose([edges_m[:-1], edges_m[1:]]))
    dataset.depth.attrs["bounds"] = "depth_bounds"

    def read_heat_content(max_depth_m):
        result, _ = read_initial_state(tmp_path, dataset, region={"max_depth_m": max_depth_m})
        return result.ocean_heat_content.item()

    depth_m = 1750 * read_heat_content(2000) / read_heat_content(1750)
    assert_promise(abs(depth_m - 2000) < 1, depth_m)


@known_issue("input-129")
def test_declared_instants_need_no_key(client, tmp_path):
    stamps = [f"2019-01-0{day}" for day in range(1, 6)]
    make_records(stamps, range(10, 15), cell_methods="time: point").to_netcdf(tmp_path / "input.nc")

    def solve_with_keys(exit_code, **keys):
        model = STILL_LAYER | {"inputs": {"surface_temperature": make_input(**keys)}}
        job_path = write_job(tmp_path / "job.toml", steps=1, slices=1, model=model)
        return client.run("serial", job_path, "--output", tmp_path / "out.nc", exit_code=exit_code)

    solve_with_keys(0, convention="instants")
    process = solve_with_keys(None)
    assert_promise(process.returncode == 0, process.stderr)
