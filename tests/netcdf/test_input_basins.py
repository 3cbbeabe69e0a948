"""However its inputs are divided, a job has the bits of the job with the files, or is refused."""

import itertools
import random
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from support.data_sets import Table
from support.harness import Cluster, format_toml
from support.netcdf_files import make_dataset, make_input

REGION = {"longitude": [0, 8], "latitude": [0, 6], "resolution_degrees": 1}
BASIN = {
    "bathymetry": make_input("floor"),
    "initial_temperature": make_input(max_dry_fraction=0.5),
}
CURRENTS = {
    "eastward_velocity": make_input("uo", allow_adjustment=True),
    "northward_velocity": make_input("vo", allow_adjustment=True),
}
EAST, NORTH = ({name: table} for name, table in CURRENTS.items())
SOUTH_EDGE = {"boundary_temperature": make_input("warm", edges=["south"])}
# The alternatives of each input.
FORCING = {
    "surface_temperature": [make_input(name) for name in ("sst", "filled_sst", "narrow_sst")],
    "surface_heat_flux": [make_input("flux", land_value=0), make_input("flux", missing_value=[0])],
    "boundary_temperature": [
        make_input("warm", edges=["south"]),
        make_input("warm"),
        make_input("warm", path="bounded.nc"),
    ],
} | {name: [table] for name, table in CURRENTS.items()}
CAUSE_PATTERN = (
    "does not fit this job|other component|edges|land_value|missing|converted for|differs"
)


class Workspace:
    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster, self.directory = cluster, directory
        self.indexes = itertools.count()

    def write_job(self, inputs: Table, **keys: object) -> Path:
        model: Table = {"dt_s": 1800, "inputs": inputs}
        if inputs and "data_set" not in inputs and not isinstance(keys.get("continue_from"), str):
            model["region"] = REGION
        path = self.directory / f"basins-{next(self.indexes)}.toml"
        job = {"steps": 4, "slices": 1, "tolerance": 0, "model": model} | keys
        path.write_text(format_toml(job))
        return path

    def run_client(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        process = self.cluster.run(*arguments, exit_code=None)
        assert process.returncode in (0, 2), process.stderr
        return process

    def import_inputs(self, inputs: Table) -> str:
        """Returns the data set's name, also if the import is refused."""
        path = self.write_job(inputs)
        self.run_client("input", "import", path, "--name", path.stem)
        return path.stem

    def solve(self, inputs: Table, **keys: object) -> bytes | str:
        """Returns the final state, or the refusal."""
        path = self.write_job(inputs, **keys)
        process = self.run_client("serial", path, "--raw", path.with_suffix(""))
        if process.returncode != 0:
            return process.stderr
        return max(path.with_suffix("").glob("*.f64")).read_bytes()

    def read_refusal(self, inputs: Table, **keys: object) -> str:
        outcome = self.solve(inputs, **keys)
        assert isinstance(outcome, str), "the job is accepted"
        return outcome

    def complete_run(self, inputs: Table) -> str:
        return self.cluster.complete_run(self.write_job(inputs))

    def write_restart(self, inputs: Table) -> Table:
        path = self.write_job(inputs)
        self.cluster.run("serial", path, "--restart", path.with_suffix(".nc"))
        return {"path": path.with_suffix(".nc").name}


@pytest.fixture(scope="module")
def workspace(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Workspace:
    """Its files are finer than the grid, and have land west of 2.5 degrees east."""
    axes = {"lat": np.arange(0.25, 6, 0.5), "lon": np.arange(0.25, 8, 0.5)}
    y, x = np.meshgrid(*axes.values(), indexing="ij")
    is_land = x < 2.5
    dataset = make_dataset(np.where(is_land, np.nan, 15 + x + y), depth=[5.0, 20, 50], **axes)
    for name, values, units in (
        ("warm", 30 + y, "degC"),
        ("narrow", np.where(x < 5, np.nan, 15), "degC"),
        ("uo", np.sin(x) / 4, "m/s"),
        ("vo", np.cos(y) / 4, "m/s"),
    ):
        values = np.broadcast_to(values, dataset.thetao.shape)
        dataset[name] = (dataset.thetao.dims, values, {"units": units})
    for name, values, units in (
        ("floor", np.where(is_land, np.nan, 60), "m"),
        ("sst", np.where(is_land, np.nan, 20 + y), "degC"),
        ("filled_sst", np.where(is_land, -1, 20 + y), "degC"),
        ("narrow_sst", np.where(x < 6, np.nan, 20 + y), "degC"),
        ("flux", np.where(is_land | (y > 4.5), 0, 200), "W/m2"),
    ):
        dataset[name] = (("lat", "lon"), values.astype(float), {"units": units, "positive": "down"})
    directory = tmp_path_factory.mktemp("basins")
    dataset.to_netcdf(directory / "input.nc")
    dataset.depth.attrs["bounds"] = "limits"
    dataset["limits"] = (("depth", "nv"), [[0, 10], [10, 30], [30, 70]])
    dataset.to_netcdf(directory / "bounded.nc")
    return Workspace(cluster, directory)


def mark_series(inputs: Table) -> Table:
    return {
        name: table | ({} if name in BASIN else {"series": True}) for name, table in inputs.items()
    }


def choose_forcing(generator: random.Random) -> Table:
    names = generator.sample(sorted(FORCING), generator.randint(1, 3))
    return {name: generator.choice(FORCING[name]) for name in names}


def divide_inputs(
    workspace: Workspace, generator: random.Random, forcing: Table, has_basin: bool
) -> Table:
    """Gives each input as a file, as a series, or in a data set with or without the basin."""
    groups: dict[str, Table] = {"file": {}, "series": {}, "basin": {}, "alone": {}}
    for name, table in forcing.items():
        groups[generator.choice(sorted(groups))][name] = table
    names = []
    if groups["basin"] or (has_basin and groups["alone"]):
        names.append(workspace.import_inputs(BASIN | groups["basin"]))
    if groups["alone"]:
        names.append(workspace.import_inputs(groups["alone"]))
    stored_inputs = {"data_set": names} if names else BASIN if has_basin else {}
    return stored_inputs | groups["file"] | mark_series(groups["series"])


@pytest.mark.parametrize("seed", range(3))
def test_divided_inputs_give_the_bits_of_the_files_or_a_refusal(
    workspace: Workspace, seed: int
) -> None:
    generator = random.Random(seed)
    first_forcing = SOUTH_EDGE | generator.choice([EAST, NORTH, CURRENTS])
    run_ids = [
        workspace.complete_run(BASIN | forcing)
        for forcing in (first_forcing, mark_series(first_forcing))
    ]
    equal_count = 0
    for is_continued in (False, True) * 5:
        forcing = choose_forcing(generator)
        inputs = divide_inputs(workspace, generator, forcing, has_basin=not is_continued)
        if is_continued:
            expected = workspace.solve(forcing, continue_from=run_ids[0])
            actual = workspace.solve(inputs, continue_from=generator.choice(run_ids))
        else:
            expected, actual = workspace.solve(BASIN | forcing), workspace.solve(inputs)
        if isinstance(actual, str):
            assert re.search(f"{CAUSE_PATTERN}|is unknown|is incomplete", actual), (inputs, actual)
        else:
            assert actual == expected, (is_continued, forcing, inputs)
            equal_count += 1
    assert equal_count > 0


def test_forcing_without_a_basin_is_checked_against_the_jobs_land(workspace: Workspace) -> None:
    basin_name, run_id = workspace.import_inputs(BASIN), workspace.complete_run(BASIN)
    for table, expected_text in (
        (make_input("sst"), None),
        (make_input("filled_sst"), "most values on the job's land are -1"),
        (make_input("filled_sst", missing_value=[-1]), None),
        (make_input("narrow_sst", series=True), "allow_missing"),
        (make_input("narrow_sst", allow_missing=True), None),
    ):
        forcing = {"surface_temperature": table}
        name = workspace.import_inputs(forcing)
        for inputs, file_inputs, keys in (
            ({"data_set": [basin_name, name]}, BASIN | forcing, {}),
            ({"data_set": name}, forcing, {"continue_from": run_id}),
        ):
            if expected_text:
                assert expected_text in workspace.read_refusal(inputs, **keys)
            else:
                state = workspace.solve(inputs, **keys)
                assert isinstance(state, bytes)
                assert state == workspace.solve(file_inputs, **keys)


def test_land_value_of_another_basin_is_refused(workspace: Workspace) -> None:
    forcing = {"surface_heat_flux": make_input("flux", land_value=0)}
    name = workspace.import_inputs({"initial_temperature": make_input()} | forcing)
    refusal = workspace.read_refusal(
        {"data_set": name}, continue_from=workspace.complete_run(BASIN)
    )
    assert "land_value was applied with other land" in refusal


def test_continuation_refuses_a_data_set_with_another_coast(workspace: Workspace) -> None:
    run_id = workspace.complete_run({"initial_temperature": make_input()})
    name = workspace.import_inputs({"initial_temperature": make_input("narrow")})
    assert "coast or sea floor" in workspace.read_refusal({"data_set": name}, continue_from=run_id)


def test_separate_bathymetry_does_not_bypass_max_dry_fraction(workspace: Workspace) -> None:
    names = [workspace.import_inputs({"bathymetry": BASIN["bathymetry"]})]
    names.append(workspace.import_inputs({"initial_temperature": make_input("narrow")}))
    assert "max_dry_fraction" in workspace.read_refusal({"data_set": names})


@pytest.mark.parametrize(
    ("name", "keys", "is_accepted"),
    [
        ("initial_temperature", {"max_dry_fraction": 0.6}, True),
        ("bathymetry", {"max_dry_fraction": 0.6}, True),
        ("initial_temperature", {"allow_missing": True}, True),
        ("initial_temperature", {"max_dry_fraction": 0.1}, False),
    ],
)
def test_separate_imports_keep_their_limit_of_dry_water(
    workspace: Workspace, name: str, keys: Table, is_accepted: bool
) -> None:
    inputs = {"bathymetry": make_input("floor"), "initial_temperature": make_input("narrow")}
    inputs[name] |= keys
    names = [workspace.import_inputs({name: table}) for name, table in inputs.items()]
    if is_accepted:
        expected = workspace.solve(inputs)
        assert isinstance(expected, bytes), expected
        assert workspace.solve({"data_set": names}) == expected
    else:
        assert "max_dry_fraction=0.1" in workspace.read_refusal({"data_set": names})


def test_absent_depth_bounds_also_define_layers(workspace: Workspace) -> None:
    boundary = {"boundary_temperature": make_input("warm", path="bounded.nc")}
    names = [workspace.import_inputs(BASIN), workspace.import_inputs(boundary)]
    assert "its layers have the edges" in workspace.read_refusal({"data_set": names})

    bounded = {"initial_temperature": make_input(path="bounded.nc")}
    unbounded = {"initial_temperature": make_input()}
    inputs = {"data_set": workspace.import_inputs(bounded)} | unbounded
    assert "depth_bounds" in workspace.read_refusal(inputs)
    restart = workspace.write_restart(bounded)
    assert "layers" in workspace.read_refusal(unbounded, continue_from=restart)


def test_data_set_without_edges_opens_no_wall(workspace: Workspace) -> None:
    sources = [
        workspace.complete_run(BASIN | SOUTH_EDGE),
        workspace.write_restart(BASIN | SOUTH_EDGE),
    ]
    unstated_name, stated_name = (
        workspace.import_inputs(BASIN | {"boundary_temperature": make_input(**keys)})
        for keys in ({}, {"edges": ["south", "east"]})
    )
    for source in sources:
        assert "edges" in workspace.read_refusal({"data_set": unstated_name}, continue_from=source)
        assert isinstance(workspace.solve({"data_set": stated_name}, continue_from=source), bytes)


def test_no_velocity_component_is_dropped(workspace: Workspace) -> None:
    east_data_set = {"data_set": workspace.import_inputs(BASIN | EAST)}
    for inputs, keys in (
        (east_data_set | NORTH, {}),
        (NORTH, {"continue_from": workspace.complete_run(mark_series(BASIN | EAST))}),
        (east_data_set, {"continue_from": workspace.complete_run(BASIN | CURRENTS)}),
        (east_data_set, {"continue_from": workspace.write_restart(BASIN | CURRENTS)}),
        (BASIN | NORTH, {"continue_from": workspace.write_restart(east_data_set)}),
    ):
        assert "would drop the other component" in workspace.read_refusal(inputs, **keys)


def test_restart_file_accepts_its_only_velocity_component(workspace: Workspace) -> None:
    array_restart = workspace.write_restart(BASIN | EAST)
    series_restart = workspace.write_restart(mark_series(BASIN | EAST))
    for inputs in (BASIN | EAST, BASIN | {"eastward_velocity": CURRENTS["northward_velocity"]}):
        state = workspace.solve(mark_series(inputs), continue_from=series_restart)
        assert isinstance(state, bytes)
        assert state == workspace.solve(inputs, continue_from=array_restart)


@pytest.mark.parametrize("coast_value", [200, np.nan])
def test_separate_flux_needs_a_key_only_for_zeros_on_the_jobs_land(
    workspace: Workspace, coast_value: float
) -> None:
    """The island is a sixteenth of a cell. With NaN, a coast also crosses the western cells."""
    axes = {"lat": np.arange(0.125, 6, 0.25), "lon": np.arange(0.125, 8, 0.25)}
    dataset = make_dataset(10, depth=[5.0, 20, 50], **axes)
    for name, value, point, point_value, units in (
        ("floor", 60, (5, 9), np.nan, "m"),
        ("island_zero", 200, (5, 9), 0, "W/m2"),
        ("water_zero", 200, (13, 21), 0, "W/m2"),
    ):
        values = np.full((24, 32), float(value))
        values[point] = point_value
        if np.isnan(coast_value):
            values[:, 0] = np.nan
        dataset[name] = (("lat", "lon"), values, {"units": units, "positive": "down"})
    path = f"island-{coast_value}.nc"
    dataset.to_netcdf(workspace.directory / path)
    basin = {name: table | {"path": path} for name, table in BASIN.items()}
    basin_name = workspace.import_inputs(basin)

    def solve_both_jobs(variable: str, **keys: object) -> list[bytes | str]:
        flux = {"surface_heat_flux": make_input(variable, path=path, **keys)}
        names = [basin_name, workspace.import_inputs(flux)]
        return [workspace.solve(basin | flux), workspace.solve({"data_set": names})]

    assert all("fill value" in str(refusal) for refusal in solve_both_jobs("island_zero"))
    for states in (solve_both_jobs("water_zero"), solve_both_jobs("island_zero", missing_value=[])):
        assert isinstance(states[0], bytes), states[0]
        assert states[0] == states[1]


def test_truncated_zero_pattern_does_not_stand_for_all_land(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Scattered zeros fill the pattern before the land in the north, which has values."""
    axes = {"lat": np.arange(0.125, 60, 0.25), "lon": np.arange(0.125, 160, 0.25)}
    y, x = np.meshgrid(*axes.values(), indexing="ij")
    generator = np.random.default_rng(0)
    is_island = (x == 50.125) & (y == 2.125)
    is_zero = is_island | (generator.random(x.shape) < 0.012) & (y < 45)
    dataset = make_dataset(10, **axes)
    for name, values, units in (
        ("floor", np.where(is_island | (y > 50), np.nan, 60), "m"),
        ("flux", np.where(is_zero, 0, generator.uniform(50, 200, x.shape)), "W/m2"),
    ):
        dataset[name] = (("lat", "lon"), values, {"units": units, "positive": "down"})
    dataset.to_netcdf(tmp_path / "input.nc")

    def write_job(model: Table) -> Path:
        (tmp_path / "job.toml").write_text(format_toml({"steps": 1, "slices": 1, "model": model}))
        return tmp_path / "job.toml"

    region = {"longitude": [0, 160], "latitude": [0, 60], "resolution_degrees": 0.5}
    for name, input_name in (("floor", "bathymetry"), ("flux", "surface_heat_flux")):
        job_path = write_job({"region": region, "inputs": {input_name: make_input(name)}})
        cluster.run("input", "import", job_path, "--name", f"wide-{name}")
    inputs = {"data_set": ["wide-floor", "wide-flux"]}
    cluster.run("inputs", write_job({"dt_s": 1, "inputs": inputs}))


def test_small_islands_beyond_a_truncated_zero_pattern_need_a_key(
    cluster: Cluster, tmp_path: Path
) -> None:
    """Scattered zeros fill the pattern before the islands in the north, which are 0 too."""
    axes = {"lat": np.arange(0.125, 60, 0.25), "lon": np.arange(0.125, 160, 0.25)}
    y, x = np.meshgrid(*axes.values(), indexing="ij")
    is_island = (x % 10 == 0.125) & (y == 58.125)
    is_zero = is_island | (np.random.default_rng(0).random(x.shape) < 0.011) & (y < 45)
    dataset = make_dataset(10, **axes)
    for name, values, units in (
        ("floor", np.where(is_island, np.nan, 60), "m"),
        ("flux", np.where(is_zero, 0, 200.0), "W/m2"),
    ):
        dataset[name] = (("lat", "lon"), values, {"units": units, "positive": "down"})
    dataset.to_netcdf(tmp_path / "input.nc")

    def write_job(model: Table) -> Path:
        (tmp_path / "job.toml").write_text(format_toml({"steps": 1, "slices": 1, "model": model}))
        return tmp_path / "job.toml"

    region = {"longitude": [0, 160], "latitude": [0, 60], "resolution_degrees": 0.5}
    files = {"bathymetry": make_input("floor"), "surface_heat_flux": make_input("flux")}
    for name, table in files.items():
        job_path = write_job({"region": region, "inputs": {name: table}})
        cluster.run("input", "import", job_path, "--name", f"islands-{name}")
    data_sets = {"data_set": [f"islands-{name}" for name in files]}
    for model in ({"region": region, "inputs": files}, {"inputs": data_sets}):
        process = cluster.run("inputs", write_job(model | {"dt_s": 1}), exit_code=2)
        assert "fill value" in process.stdout + process.stderr
