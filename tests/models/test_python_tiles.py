"""Python models that are split in space, and their dates and derived variables."""

import sys
import tomllib
from datetime import date

import netCDF4
import numpy as np
import parareal
import pytest
import xarray
from support.harness import (
    BINARY_DIRECTORY,
    REPOSITORY,
    Client,
    compute_digests,
    format_toml,
    write_job,
)

ENVIRONMENT = {"PARAREAL_PYTHON": sys.executable}
REACTION_PATH = REPOSITORY / "models/reaction/reaction.model.py"
REACTION_JOB = tomllib.loads(REACTION_PATH.with_name("reaction.toml").read_text())

# Its tiles use every function of `tile`, and advance_fine is their oracle in plain NumPy.
STENCIL_MODEL = """
import numpy as np

CASES = [(1, "constant"), (2, "edge"), (11, "wrap"), ((3, 0), "edge"),
         ((2, 1), ("wrap", "edge")), ((1, 4), ("edge", "wrap")), (2, ("constant", "edge"))]


class Domain:
    def __init__(self, rank):
        self.rank = rank

    def pad(self, array, depths, modes, constant_value):
        for axis, depth, mode in zip(range(-self.rank, 0), depths, modes):
            widths = [(0, 0)] * array.ndim
            widths[axis] = (depth, depth)
            options = {"constant_values": constant_value} if mode == "constant" else {}
            array = np.pad(array, widths, mode, **options)
        return array

    compute_max = staticmethod(np.max)
    sum_integers = staticmethod(np.sum)


class Model:
    version = "1"

    def __init__(self, config):
        self.rank = config.get_integer("rank", 2, 1, 2)
        self.grid = dict([("y", 9), ("x", 14)][-self.rank:])
        config.add_variable("layers", {"z": 2} | self.grid)
        config.add_variable("surface", self.grid)

    def get_initial_state(self):
        values = np.random.default_rng(1).random((3, *self.grid.values()))
        return {"layers": values[:2], "surface": values[2]}

    def advance_fine(self, state, first_step_index, step_count):
        return self.advance_tile(state, first_step_index, step_count, Domain(self.rank))

    def advance_tile(self, state, first_step_index, step_count, tile):
        for step_index in range(first_step_index, first_step_index + step_count):
            depths, modes = (np.broadcast_to(value, 2)[-self.rank:].tolist()
                             for value in CASES[step_index % len(CASES)])
            for name, values in state.items():
                padded = tile.pad(values, depths, modes, 0.25)
                total = 0.0
                for offsets in np.ndindex(*(2 * depth + 1 for depth in depths)):
                    index = map(slice, offsets, np.add(offsets, values.shape[-self.rank:]))
                    total = 0.5 * total + padded[(..., *index)]
                count = tile.sum_integers(values > 0.5)
                state[name] = (total + 0.1 * tile.compute_max(-1 - values) + 0.001 * count) % 1
        return state
"""


@pytest.fixture
def client():
    return Client(environment=ENVIRONMENT)


def write_reaction_job(directory, addition="", **keys):
    """Appends `addition` to the model's class."""
    source_path = directory / REACTION_PATH.name
    source_path.write_text(f"{REACTION_PATH.read_text()}\n    {addition}\n")
    model = {"source": source_path.name, "size": 24} | keys.pop("model", {})
    keys = REACTION_JOB | {"steps": None, "duration": "2 months", "model": model} | keys
    keys = {key: value for key, value in keys.items() if value is not None}
    (directory / "job.toml").write_text(format_toml(keys))
    return directory / "job.toml"


@pytest.mark.parametrize("rank", [1, 2])
def test_uneven_tiles_and_the_whole_domain_equal_numpy(client, tmp_path, rank):
    source_path = tmp_path / "stencil.model.py"
    source_path.write_text(STENCIL_MODEL)
    model = {"source": source_path.name, "rank": rank}
    job_path = write_job(tmp_path / "job.toml", steps=14, slices=2, splitting=True, model=model)
    assert "keep their bits on uneven tiles" in client.run("model", "check", job_path).stdout

    client.run("serial", job_path, "--raw", tmp_path / "numpy")
    source_path.write_text(STENCIL_MODEL + "\n    del advance_fine\n")
    client.run("serial", job_path, "--raw", tmp_path / "domain")
    assert compute_digests(tmp_path / "domain") == compute_digests(tmp_path / "numpy")


@pytest.mark.parametrize("sampling", [1, "day"])
def test_gang_gives_the_serial_means_with_dates_and_derived_variables(
    start_cluster, tmp_path, sampling
):
    cluster = start_cluster(3, environment=ENVIRONMENT)
    job_path = write_reaction_job(
        tmp_path,
        model={"start_date": "2031-02-01"},
        output={"means": "month", "sampling": sampling, "snapshots": "month"},
        cost={"step_cost_us": 5000, "mode": "sleep"},
    )
    run_id = cluster.complete_run(job_path)
    trace_events = (cluster.send_request(index, "GET", "/v1/trace").body for index in range(3))
    assert sum("member" in str(events) for events in trace_events) > 1
    cluster.run("fetch", run_id, "--output", tmp_path / "cluster.nc")
    cluster.run("serial", job_path, "--output", tmp_path / "serial.nc")
    with (
        xarray.open_dataset(tmp_path / "cluster.nc") as means,
        xarray.open_dataset(tmp_path / "serial.nc") as expected_means,
        xarray.open_dataset(tmp_path / "cluster.snapshots.nc") as snapshots,
    ):
        for name in ("substrate", "catalyst", "reaction_rate"):
            np.testing.assert_array_equal(means[name], expected_means[name])
        assert [str(time)[:10] for time in snapshots.time.values] == ["2031-03-01", "2031-04-01"]
        rate = snapshots.substrate * snapshots.catalyst * snapshots.catalyst
        assert rate.max() > 0
        np.testing.assert_array_equal(snapshots.reaction_rate, rate)


def test_mean_over_every_step_is_that_of_the_single_states(client, tmp_path):
    output = {"means": 300, "sampling": 1}
    job_path = write_reaction_job(tmp_path, duration="600 steps", slices=1, output=output)
    client.run("serial", job_path, "--output", tmp_path / "means.nc")
    client.run("serial", job_path, "--every", 1, "--output", tmp_path / "states.nc")
    with netCDF4.Dataset(tmp_path / "means.nc") as means:
        with netCDF4.Dataset(tmp_path / "states.nc") as states:
            values = states["reaction_rate"][-600:].reshape(2, 300, 24, 24)
        np.testing.assert_allclose(means["reaction_rate"][:], values.mean(axis=1), rtol=1e-13)


@pytest.mark.parametrize(
    ("addition", "model", "message"),
    [
        ("", {"start_date": "2032-02-29"}, "in the noleap calendar"),
        ("step_duration_s = 0", {}, "needs a positive step_duration_s"),
        ("del derive_variables", {}, "Model.derive_variables is missing"),
        ("def advance_tile(self, *a): a[3].pad(np.ones(3))", {}, "expected it to end in (24, 24)"),
    ],
)
def test_mistake_in_the_model_is_named(client, tmp_path, addition, model, message):
    job_path = write_reaction_job(tmp_path, addition, model=model)
    process = client.run("serial", job_path, "--raw", tmp_path / "raw", exit_code=None)
    assert process.returncode != 0
    assert message in process.stderr


def test_notebook_gives_arrays_dates_and_runs(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)
    cluster = start_cluster(3, environment=ENVIRONMENT)
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    feed_rate = xarray.DataArray(np.full((8, 8), 0.04), dims=["y", "x"])
    feed_rate.encoding = {"dtype": "int16", "scale_factor": 1.0}
    model = {"source": REACTION_PATH, "size": 8, "start_date": date(2030, 12, 1)}

    def submit_job(entry: object) -> parareal.Run:
        inputs = {"inputs": {"feed_rate": entry}}
        job = {"duration": "1 month", "slices": 2, "model": model | inputs}
        return client.submit_job(job, request_id="notebook")

    run = submit_job(feed_rate)
    xarray.Dataset({"f": (("y", "x"), feed_rate.values)}).to_netcdf(tmp_path / "feed.nc")
    assert submit_job({"path": tmp_path / "feed.nc", "variable": "f"}).run_id == run.run_id
    assert (
        submit_job({"data": feed_rate.to_dataset(name="f"), "variable": "f"}).run_id == run.run_id
    )
    for entry in ({"data": feed_rate.values}, feed_rate.values):
        with pytest.raises(parareal.RefusedError, match="ndarray; expected a DataArray"):
            submit_job(entry)

    continuation = client.submit_job({"duration": "2 months", "slices": 2, "continue_from": run})
    continuation.wait_until_complete()
    with continuation.open_dataset(tmp_path / "continuation.nc") as dataset:
        assert str(dataset.time.values[-1]) == "2031-03-01 00:00:00"


def test_perturbation_applies_only_to_the_variables_of_the_solver(tmp_path):
    def solve_member(amplitude, member_index, exit_code=0):
        job_path = tmp_path / "job.toml"
        job_path.write_text(
            f"""
            steps = 1
            slices = 1
            model = {{ source = "{REACTION_PATH}", size = 8 }}
            ensemble.perturbation = {{ count = 2, amplitude = {amplitude} }}
            """
        )
        arguments = ["--member", member_index, "--raw", tmp_path / str(member_index)]
        return Client(environment=ENVIRONMENT).run(
            "serial", job_path, *arguments, exit_code=exit_code
        )

    refusal = solve_member("{ reaction_rate = 0.01 }", 0, exit_code=2)
    assert "amplitude.reaction_rate names a derived variable" in refusal.stderr
    # The derived variable has other units, which do not make a single number ambiguous.
    solve_member(0.001, 0)
    solve_member(0.001, 1)
    assert compute_digests(tmp_path / "0") != compute_digests(tmp_path / "1")
