"""Currents of more than 2^24 values, which are split into parts that workers load on demand."""

import contextlib

import numpy as np
from harness import compute_digests, format_toml
from netcdf_files import make_dataset, make_input

# A part holds 64 daily records of 2^15 cells, so part 2 starts on 9 May and part 3 on 12 July.
RECORD_COUNT = 520
REGION = {"longitude": [0, 64], "latitude": [-32, 32], "resolution_degrees": 2}


def write_currents(path):
    axes = {"depth": 200.0 * np.arange(1, 33), "lat": (-32.0, 32.0), "lon": (0.0, 64.0)}
    speeds = np.random.default_rng(1).uniform(-0.3, 0.3, (RECORD_COUNT, 32, 2, 2))
    dataset = make_dataset(15 + 10 * speeds, **axes)
    dataset["uo"] = (dataset.thetao.dims, speeds, {"units": "m/s"})
    days = np.datetime64("2021-01-01") + np.arange(RECORD_COUNT)
    dataset.assign_coords(time=days.astype("datetime64[ns]")).to_netcdf(path)


def corrupt_parts(data_directory):
    """Overwrites the first 8 records of each full part with zeros, which are valid values."""
    corrupted_count = 0
    for path in data_directory.rglob("[0-9a-f]" * 64):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_size == 8 << 21:
                with path.open("r+b") as file:
                    file.write(bytes(8 << 18))
                corrupted_count += 1
    assert corrupted_count > 0


def test_split_currents_give_the_bits_of_unsplit_currents(start_cluster, tmp_path):
    def write_job(**keys):
        job = {"steps": 280, "slices": 4, "tolerance": 0} | keys
        (tmp_path / "job.toml").write_text(format_toml(job))
        return tmp_path / "job.toml"

    def make_model(currents):
        inputs = currents | {"initial_temperature": make_input(time_index=125)}
        return {"dt_s": 21600, "convection": False, "region": REGION, "inputs": inputs}

    write_currents(tmp_path / "input.nc")
    split_currents = {"eastward_velocity": make_input("uo")}
    unsplit_currents = {"eastward_velocity": make_input("uo", time_index=[120, 270])}
    cluster = start_cluster(3)
    cost = {"step_cost_us": 20000, "mode": "sleep"}
    first_id = cluster.submit(
        write_job(model=make_model(split_currents), splitting=True, cost=cost)
    )
    cluster.wait_for_slices(first_id, 1)
    corrupt_parts(min(cluster.directory.glob("*/data")))
    cluster.run("wait", first_id)
    # The continuation's currents replace every part of the earlier ones.
    second_id = cluster.complete_run(
        write_job(continue_from=first_id, model={"inputs": unsplit_currents})
    )

    job_path = write_job(model=make_model(unsplit_currents), steps=560, slices=8)
    cluster.run("serial", job_path, "--raw", tmp_path / "serial")
    events = cluster.get_accepted_events(first_id) + cluster.get_accepted_events(second_id)
    assert [event["sha256"] for event in events] == compute_digests(tmp_path / "serial")
