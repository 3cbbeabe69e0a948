"""Inputs of more than 2^24 values, which are split into parts that workers load on demand."""

import contextlib
import re
from pathlib import Path

import numpy as np
import pytest
from support.harness import compute_digests, format_toml, wait_until
from support.netcdf_files import STILL_LAYER, make_dataset, make_input, make_records, solve_job

# A part holds 16 daily records of 2^15 cells.
RECORD_COUNT = 520
FULL_PART_COUNT = 31
REGION = {"longitude": [0, 64], "latitude": [-32, 32], "resolution_degrees": 2}


def write_currents(path):
    axes = {"depth": 200.0 * np.arange(1, 33), "lat": (-32.0, 32.0), "lon": (0.0, 64.0)}
    speeds = np.random.default_rng(1).uniform(-0.3, 0.3, (RECORD_COUNT, 32, 2, 2))
    dataset = make_dataset(15 + 10 * speeds, **axes)
    dataset["uo"] = (dataset.thetao.dims, speeds, {"units": "m/s"})
    days = np.datetime64("2021-01-01T12") + 24 * np.arange(RECORD_COUNT)
    dataset.assign_coords(time=days.astype("datetime64[ns]")).to_netcdf(path)


def start_cluster_with_three_holders(start_cluster):
    """Of the three nodes that share a failure domain, only one holds a run's record and inputs."""
    cluster = start_cluster(5)
    cluster.stop_nodes()
    for node in cluster.nodes[2:]:
        path = Path(node["config"])
        path.write_text(re.sub("failure_domain = .*", 'failure_domain = "rack"', path.read_text()))
    cluster.start_nodes()
    return cluster


def list_full_parts(node):
    paths = []
    for path in Path(node["data_directory"]).rglob("[0-9a-f]" * 64):
        with contextlib.suppress(FileNotFoundError):
            paths += [path] if path.stat().st_size == 4 << 20 else []
    return paths


def corrupt_parts(node):
    """Overwrites the first 8 records of each full part with zeros, which are valid values."""
    wait_until(lambda: len(list_full_parts(node)) == FULL_PART_COUNT)
    for path in list_full_parts(node):
        with path.open("r+b") as file:
            file.write(bytes(8 << 18))


@pytest.mark.parametrize("splitting", [True, False])
def test_split_currents_give_the_bits_of_unsplit_currents(start_cluster, tmp_path, splitting):
    def write_job(**keys):
        job = {"steps": 280, "slices": 4, "tolerance": 0} | keys
        (tmp_path / "job.toml").write_text(format_toml(job))
        return tmp_path / "job.toml"

    def make_model(currents):
        inputs = currents | {"initial_temperature": make_input(time_index=125)}
        return {
            "start_date": "2021-05-06",
            "dt_s": 21600,
            "convection": False,
            "region": REGION,
            "inputs": inputs,
        }

    write_currents(tmp_path / "input.nc")
    split_currents = {"eastward_velocity": make_input("uo", allow_adjustment=True)}
    unsplit_currents = {
        "eastward_velocity": make_input("uo", allow_adjustment=True, time_index=[120, 270])
    }
    cluster = start_cluster_with_three_holders(start_cluster)
    cost = {"step_cost_us": 20000, "mode": "sleep"}
    first_id = cluster.make_client(0).submit(
        write_job(model=make_model(split_currents), splitting=splitting, cost=cost)
    )
    cluster.wait_for_slices(first_id, 1)
    corrupt_parts(cluster.nodes[0])
    cluster.run("wait", first_id)
    # The other nodes have only parts that the run's 70 days reach.
    part_counts = sorted(len(list_full_parts(node)) for node in cluster.nodes[2:])
    assert part_counts[2] == FULL_PART_COUNT
    assert 0 < part_counts[1] <= 6
    # The inherited summary of the currents must hold for any diffusivity.
    diffusive_model = {"horizontal_diffusivity_m2_s": 20000}
    cluster.run("plan", write_job(continue_from=first_id, model=diffusive_model))
    # Both members inherit the parts, of which this node lacks some.
    node_index = min(range(2, 5), key=lambda index: len(list_full_parts(cluster.nodes[index])))
    ensemble = {"values": {"priority": ["normal", "low"]}}
    _, member = cluster.make_client(node_index).read_json_lines(
        "submit", write_job(continue_from=first_id, steps=140, slices=2, ensemble=ensemble)
    )
    # The continuation's currents replace every part of the earlier ones.
    last_id = cluster.complete_run(
        write_job(
            continue_from=member["run_id"], steps=140, slices=2, model={"inputs": unsplit_currents}
        )
    )
    cluster.run("fetch", last_id, "--chain", "--output", tmp_path / "chain.nc")
    cluster.run("verify", member["run_id"], "--serial")

    job_path = write_job(model=make_model(unsplit_currents), steps=560, slices=8)
    cluster.run("serial", job_path, "--raw", tmp_path / "serial")
    run_ids = [first_id, member["run_id"], last_id]
    events = [event for run_id in run_ids for event in cluster.get_accepted_events(run_id)]
    assert [event["sha256"] for event in events] == compute_digests(tmp_path / "serial")


def test_split_temperatures_and_fluxes_give_the_bits_of_unsplit_ones(tmp_path):
    days = np.datetime64("2019-01-01T12") + 24 * np.arange(4110)
    values = np.random.default_rng(2).uniform(5, 25, len(days))
    make_records(days, values).to_netcdf(tmp_path / "input.nc")
    region = {"longitude": [10, 11], "latitude": [40, 41], "resolution_degrees": 1 / 64}
    model = STILL_LAYER | {
        "start_date": "2020-04-20",
        "restoring_time_days": 30,
        "region": region | {"levels_m": [5]},
    }

    def compute_temperatures(**keys):
        inputs = {
            "surface_temperature": make_input(**keys),
            "surface_heat_flux": make_input(units="W/m2", positive="down", **keys),
        }
        return solve_job(tmp_path, model | {"inputs": inputs}, steps=100)[0].temperature

    np.testing.assert_array_equal(
        compute_temperatures(), compute_temperatures(time_index=[400, 700])
    )
