"""Dated inputs and open boundaries of ocean-heat, against solutions computed with NumPy."""

import numpy as np
import pytest
from support.harness import format_toml
from support.netcdf_files import STILL_LAYER, make_dataset, make_input, solve_job

MONTH_LIMITS = np.cumsum([0] + [31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31] * 3)
MONTH_CENTRES = (MONTH_LIMITS[1:] + MONTH_LIMITS[:-1]) / 2
MONTHLY_VALUES = np.random.default_rng(1).uniform(5, 25, 36)


def make_months(values=MONTHLY_VALUES, **axes):
    """Monthly records from January 2019, stamped on their first days."""
    dataset = make_dataset(np.reshape(values, (-1, 1, 1, 1)), **axes)
    months = np.datetime64("2019-01") + np.arange(len(values))
    return dataset.assign_coords(time=months.astype("datetime64[ns]"))


def make_monthly_input(variable="thetao", **keys):
    return make_input(variable, convention="monthly-means", **keys)


def add_variable(dataset, name, values, **attributes):
    dataset[name] = (dataset.thetao.dims, values + np.zeros(dataset.thetao.shape), attributes)


def write_monthly_files(directory, dataset):
    """Names descend with time, each file has its own time origin, and half have a scalar time."""
    for index in range(dataset.time.size):
        record = dataset.isel(time=index if index % 2 else [index])
        record.to_netcdf(directory / f"month_{99 - index}.nc")


def solve_days(directory, inputs, day_count, exit_code=0, **model):
    """Returns the surface temperatures [day][y][x] after each step, or else the standard error."""
    model = STILL_LAYER | {"inputs": inputs} | model
    result, stderr = solve_job(directory, model, "--every", 1, steps=day_count, exit_code=exit_code)
    return stderr if exit_code else result.temperature.values[-day_count:, 0]


@pytest.mark.parametrize(
    ("path", "keys"), [("input.nc", {}), ("month_*.nc", {"time_index": [11, 27]})]
)
def test_surface_temperature_follows_its_dates(tmp_path, path, keys):
    directory = tmp_path / "study [1]"
    directory.mkdir()
    make_months().to_netcdf(directory / "input.nc")
    write_monthly_files(directory, make_months())
    inputs = {"surface_temperature": make_monthly_input(path=path, **keys)}
    states = solve_days(
        directory, inputs, 450, start_date="2020-01-01", restoring_time_days=1.0000001
    )
    expected = np.interp(365 + np.arange(450), MONTH_CENTRES, MONTHLY_VALUES)
    assert states[:, 0, 0] == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize(
    ("attributes", "keys", "sign"),
    [
        ({"standard_name": "surface_downward_heat_flux_in_sea_water"}, {}, 1),
        ({"standard_name": "surface_upward_sensible_heat_flux"}, {"positive": "up"}, -1),
        ({"positive": "down"}, {"positive": "up"}, -1),
    ],
)
def test_layer_accumulates_the_heat_flux(tmp_path, attributes, keys, sign):
    dataset = make_months()
    pattern = np.array([[1, -0.5], [0.25, 0.75]])
    add_variable(dataset, "flux", dataset.thetao.values * pattern, units="W m**-2", **attributes)
    dataset.to_netcdf(tmp_path / "input.nc")
    states = solve_days(tmp_path, {"surface_heat_flux": make_monthly_input("flux", **keys)}, 500)
    heating = np.interp(range(1, 500), MONTH_CENTRES, MONTHLY_VALUES) * 86400 / (4.1e6 * 10)
    assert np.diff(states, axis=0) == pytest.approx(sign * heating[:, None, None] * pattern)


@pytest.mark.parametrize("is_zonal", [True, False])
def test_dated_current_carries_boundary_temperatures_through_a_channel(tmp_path, is_zonal):
    along, across = np.arange(-5, 6) / 100, (-0.005, 0.005)
    axes = {"lon": along, "lat": across} if is_zonal else {"lat": along, "lon": across}
    dataset = make_months(MONTHLY_VALUES[:5], **axes)
    speeds = np.array([0.008, -0.004, 0.002, -0.01, 0.006])
    add_variable(dataset, "speed", speeds.reshape(-1, 1, 1, 1), units="m/s")
    offsets = 100 * (along if is_zonal else along[:, None])
    add_variable(dataset, "edge", dataset.thetao.values + offsets, units="degC")
    write_monthly_files(tmp_path, dataset)
    edges = ["west", "east"] if is_zonal else ["South", "north"]
    velocity_name = "eastward_velocity" if is_zonal else "northward_velocity"
    inputs = {
        "initial_temperature": make_monthly_input(path="month_99.nc"),
        "surface_temperature": make_monthly_input(
            path="month_99.nc"
        ),  # Disables the generated heat flux.
        velocity_name: make_monthly_input("speed", path="month_??.nc"),
        "boundary_temperature": make_monthly_input("edge", path="month_??.nc", edges=edges),
    }
    states = solve_days(tmp_path, inputs, 150, start_date="2019-01-01 03:00:00")

    expected = np.full(11, MONTHLY_VALUES[0])
    for day, state in zip(np.arange(150) + 0.125, states, strict=True):
        speed = speeds[np.abs(MONTH_CENTRES[:5] - day - 0.5).argmin()]
        courant_number = abs(speed) * 86400 / (6371e3 * np.deg2rad(0.01))
        expected += courant_number * (np.roll(expected, 1 if speed > 0 else -1) - expected)
        edge_mean = np.interp(day + 1, MONTH_CENTRES[:5], MONTHLY_VALUES[:5])
        expected[[0, -1]] = edge_mean - 5, edge_mean + 5
        assert (state[0] if is_zonal else state[:, 1]) == pytest.approx(expected, abs=1e-4), day


@pytest.mark.parametrize(
    ("name", "keys", "model", "message"),
    [
        ("surface_temperature", {}, {"start_date": "2018-12-20"}, "step 0 lies at 2018-12-20"),
        ("boundary_temperature", {}, {"start_date": "2019-05-30"}, "step 10 lies at 2019-06-09"),
        ("surface_temperature", {"time_index": [0, 5]}, {}, "expected 0 to 4"),
        ("surface_heat_flux", {"units": "W/m2"}, {}, 'positive = "down"'),
        ("surface_heat_flux", {"units": "K m/s"}, {}, "expected a heat flux in W/m^2"),
        ("boundary_temperature", {"edges": ["left"]}, {}, "south, north, west, east"),
        ("surface_temperature", {"edges": "west"}, {}, "only for boundary_temperature"),
        ("initial_temperature", {}, {}, "the path matches 5 files; expected 1"),
    ],
)
def test_invalid_job_is_refused_with_its_cause(tmp_path, name, keys, model, message):
    write_monthly_files(tmp_path, make_months(MONTHLY_VALUES[:5]))
    inputs = {name: make_monthly_input(path="month_*.nc") | keys}
    assert message in solve_days(tmp_path, inputs, 10, exit_code=2, **model)


def test_records_need_not_cover_the_steps_before_first_step(tmp_path):
    make_months().to_netcdf(tmp_path / "input.nc")
    inputs = {"boundary_temperature": make_monthly_input(time_index=[12, 15])}
    result, _ = solve_job(tmp_path, STILL_LAYER | {"inputs": inputs}, first_step=400)
    expected = np.interp(401, MONTH_CENTRES, MONTHLY_VALUES)
    assert result.temperature.values[-1] == pytest.approx(expected)


def test_missing_conflicting_or_corrupt_month_is_refused(tmp_path):
    write_monthly_files(tmp_path, make_months(MONTHLY_VALUES[:5]))
    inputs = {"surface_temperature": make_monthly_input(path="month_*.nc")}
    march_path = tmp_path / "month_97.nc"
    march_path.unlink()
    assert "gap from 2019-02-15" in solve_days(tmp_path, inputs, 10, exit_code=2)
    make_months([10, 11, 12]).isel(time=[1, 2]).to_netcdf(march_path)
    assert "two records lie at 2019-02-15" in solve_days(tmp_path, inputs, 10, exit_code=2)
    march_path.write_text("text")
    assert "month_97.nc" in solve_days(tmp_path, inputs, 10, exit_code=2)


def test_velocity_components_with_different_times_are_refused(tmp_path):
    make_months(MONTHLY_VALUES / 100).to_netcdf(tmp_path / "input.nc")
    inputs = {
        "eastward_velocity": make_monthly_input(units="m/s", time_index=[0, 3]),
        "northward_velocity": make_monthly_input(units="m/s", time_index=[1, 4]),
    }
    assert "differ in their records" in solve_days(tmp_path, inputs, 10, exit_code=2)


def test_cluster_solves_and_continues_a_job_with_every_dated_input(cluster, tmp_path):
    axes = {"depth": (5.0, 30.0, 100.0, 300.0, 700.0), "lat": range(30, 42), "lon": range(20, 39)}
    dataset = make_months(15 + MONTHLY_VALUES[:6] / 10, **axes)
    dataset.thetao.values -= np.reshape(axes["depth"], (-1, 1, 1)) / 70
    noise = np.random.default_rng(2).uniform(-1, 1, (3, *dataset.thetao.shape))
    add_variable(dataset, "uo", 0.1 + 0.1 * noise[0], units="m/s")
    add_variable(dataset, "vo", 0.1 * noise[1], units="m/s")
    add_variable(dataset, "flux", 100 * noise[2], units="W/m2", positive="down")
    write_monthly_files(tmp_path, dataset)
    variables = {
        "eastward_velocity": "uo",
        "northward_velocity": "vo",
        "surface_temperature": "thetao",
        "surface_heat_flux": "flux",
        "boundary_temperature": "thetao",
    }
    inputs = {
        name: make_monthly_input(value, path="month_*.nc") for name, value in variables.items()
    }
    inputs["eastward_velocity"]["max_adjustment"] = 0.5
    model = {"inputs": inputs | {"initial_temperature": make_monthly_input(path="month_99.nc")}}
    model["start_date"] = "2019-01-16 12:00:00"

    def write_job(**keys):
        (tmp_path / "job.toml").write_text(format_toml({"steps": 10000, "slices": 16} | keys))
        return tmp_path / "job.toml"

    first_id = cluster.complete_run(write_job(model=model))
    second_id = cluster.complete_run(write_job(continue_from=first_id))
    for run_id in (first_id, second_id):
        report = cluster.read_json("verify", run_id, "--serial")
        assert report["true_error"] <= report["error_bound"] <= 2e-3
    late_inputs = {"surface_heat_flux": inputs["surface_heat_flux"] | {"time_index": [4, 5]}}
    job_path = write_job(continue_from=first_id, model={"inputs": late_inputs})
    assert "step 10000 lies at 2019-03" in cluster.run("submit", job_path, exit_code=2).stderr
