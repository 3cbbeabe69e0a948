"""Axes, masks, bounds and currents of NetCDF input, and the cell measures of the output."""

import subprocess

import numpy as np
import pytest
import xarray
from support.netcdf_files import make_dataset, make_input, read_initial_state, solve_job

COAST = {"lat": [41.0, 43.0], "lon": [10.5, 11.5, 12.5, 13.5]}
COARSE_REGION = {"longitude": [10, 14], "latitude": [40, 44], "resolution_degrees": 2}


@pytest.mark.parametrize(
    ("change", "expected_text"),
    [
        ("axis attribute", "not an index axis"),
        ("index values", "count their points"),
        ("two-dimensional", '"lon_rho" is two-dimensional'),
        ("sigma", "terrain-following"),
        ("extra dimension", '.mean("expver"'),
    ],
)
def test_unsupported_axis_is_refused_with_its_cause(tmp_path, change, expected_text):
    dataset = make_dataset(10)
    indexed = dataset.rename(lon="xi").assign_coords(xi=("xi", [5, 6], {"axis": "X"}))
    sigma_attributes = {"standard_name": "ocean_sigma_coordinate", "positive": "up"}
    dataset = {
        "axis attribute": indexed,
        "index values": dataset.assign_coords(lat=("lat", [0, 1]), lon=("lon", [0, 1])),
        "two-dimensional": indexed.assign_coords(
            lon_rho=(("lat", "xi"), np.eye(2), {"units": "degree_east"})
        ),
        "sigma": dataset.assign_coords(depth=("depth", [-0.5], sigma_attributes)),
        "extra dimension": dataset.expand_dims(expver=[1, 5]),
    }[change]
    assert expected_text in read_initial_state(tmp_path, dataset, exit_code=2)[1]
    if change == "extra dimension":
        read_initial_state(tmp_path, dataset.mean("expver", keep_attrs=True))


def test_auxiliary_longitude_replaces_an_index_axis(tmp_path):
    dataset = make_dataset(10).swap_dims(lon="x").assign_coords(x=("x", [0, 1], {"axis": "X"}))
    assert list(read_initial_state(tmp_path, dataset)[0].longitude) == [10, 11]


def test_variable_in_a_group_is_read_and_an_unmatched_wildcard_is_refused(tmp_path):
    make_dataset(12).to_netcdf(tmp_path / "input.nc", group="ocean")

    def solve_input(exit_code, **keys):
        model = {"inputs": {"initial_temperature": make_input(**keys)}}
        return solve_job(tmp_path, model, "--step", 0, exit_code=exit_code)

    assert (solve_input(0, variable="/ocean/thetao")[0].temperature == 12).all()
    assert "ocean/thetao" in solve_input(2)[1]
    assert "only * and ? are wildcards" in solve_input(2, path="inpu[t]*.nc")[1]


@pytest.mark.parametrize("is_packed", [False, True])
def test_zeros_on_land_and_below_the_floor_stay_out_of_means(tmp_path, is_packed):
    dataset = make_dataset([[[20, 20, 20, 0]], [[8, 0, 0, 0]]], depth=[5.0, 50.0], **COAST)
    dataset["deptho"] = (("lat", "lon"), [[100, 30, 30, 0]] * 2, {"units": "m"})
    if is_packed:
        dataset.thetao.encoding = {"dtype": "i2", "scale_factor": 7e-4, "add_offset": 10.0}
        dataset.thetao.encoding["_FillValue"] = -32767
    message = read_initial_state(tmp_path, dataset, exit_code=2, region=COARSE_REGION)[1]
    assert "missing_value = [0]" in message
    result, stderr = read_initial_state(
        tmp_path, dataset, {"missing_value": [0]}, region=COARSE_REGION
    )
    np.testing.assert_allclose(result.temperature[0, :, 0], [[20, 20], [8, np.nan]], atol=1e-3)
    assert stderr == ""


def test_zeros_without_bathymetry_need_the_key_missing_value(tmp_path):
    dataset = make_dataset([20, 20, 20, 0], **COAST)
    assert "missing_value = [0]" in read_initial_state(tmp_path, dataset, exit_code=2)[1]
    for missing_value, expected in ((0, 20), ([], 10)):
        keys = {"missing_value": missing_value}
        result, _ = read_initial_state(tmp_path, dataset, keys, region=COARSE_REGION)
        assert result.temperature[0, 0, 0, 1] == expected


def test_water_at_zero_degrees_is_kept_and_zero_kelvin_is_land(tmp_path):
    dataset = make_dataset([1, 0, -1, np.nan], **COAST)
    dataset["deptho"] = (("lat", "lon"), [[10, 10, 10, 0]] * 2, {"units": "m"})
    assert list(read_initial_state(tmp_path, dataset, {"missing_value": []})[0].sea_mask[0, 0]) == [
        1,
        1,
        1,
        0,
    ]
    result, _ = read_initial_state(tmp_path, make_dataset([280, 0]), {"units": "K"})
    assert list(result.sea_mask[0, 0]) == [1, 0]


@pytest.mark.parametrize(
    ("input_keys", "expected"),
    [
        ({"missing_value": 25}, [20, np.nan, np.nan, np.nan]),
        ({"use_valid_range": True}, [20, np.nan, np.nan, np.nan]),
        ({"use_valid_range": False, "missing_value": -999}, [20, 25, -9, np.nan]),
    ],
)
def test_realistic_value_outside_the_valid_range_needs_a_key(tmp_path, input_keys, expected):
    dataset = make_dataset([20, 25, -9, -999], **COAST)
    for variable in dataset.variables.values():
        variable.attrs |= {"valid_min": 15.0, "valid_max": 24.0}
    result, stderr = read_initial_state(tmp_path, dataset, input_keys)
    np.testing.assert_array_equal(result.temperature[0, 0, 0], expected)
    assert stderr == ""
    assert "use_valid_range = true" in read_initial_state(tmp_path, dataset, exit_code=2)[1]


def test_valid_range_in_other_units_is_ignored(tmp_path):
    dataset = make_dataset([20, 1, -5, 45], **COAST)
    dataset.thetao.attrs["valid_range"] = [185.0, 331.0]
    result, _ = read_initial_state(tmp_path, dataset)
    np.testing.assert_array_equal(result.temperature[0, 0, 0], [20, 1, -5, 45])


def test_region_keeps_rounded_limits_and_refuses_a_small_file(tmp_path):
    dataset = make_dataset(10, lat=[39.99998, 40.5, 41.00002, 41.5], lon=[10.08, 10.17, 10.25])
    region = {"latitude": [40, 41], "longitude": [10 + 1 / 12, 10 + 2 / 12]}
    result, stderr = read_initial_state(tmp_path, dataset, region=region)
    assert (result.sea_mask.shape, stderr) == ((1, 3, 2), "")
    _, stderr = read_initial_state(tmp_path, dataset, region={"latitude": [30, 41]}, exit_code=2)
    assert "model.region.latitude is 30 to 41, but the file has points only from 40" in stderr


@pytest.mark.parametrize("sign", [1, -1])
def test_layer_bounds_give_the_thicknesses(tmp_path, sign):
    bounds = np.array([[0, 25], [25, 75], [75, 100]])
    dataset = make_dataset(10, depth=sign * np.array([0.0, 50.0, 100.0]))
    dataset["limits"] = (("depth", "nv"), sign * bounds)
    dataset.depth.attrs |= {"bounds": "limits", "positive": "down" if sign > 0 else "up"}
    result, _ = read_initial_state(tmp_path, dataset.sortby("depth"))
    np.testing.assert_array_equal(result.depth_bounds, bounds)
    assert result.ocean_heat_content[0] == pytest.approx(1.54183e20, rel=1e-5)
    result, _ = read_initial_state(tmp_path, dataset, region={"max_depth_m": 75})
    np.testing.assert_array_equal(result.depth_bounds, bounds[:2])
    subset = dataset.isel(depth=[0, 2])
    assert "levels_m = [0, 100]" in read_initial_state(tmp_path, subset, exit_code=2)[1]
    result, _ = read_initial_state(tmp_path, subset, region={"levels_m": [0, 100]})
    np.testing.assert_array_equal(result.depth_bounds, [[0, 50], [50, 150]])


@pytest.mark.parametrize("is_generated", [False, True])
def test_cdo_weights_means_by_the_cells_of_the_model(tmp_path, is_generated):
    if is_generated:
        result, _ = solve_job(tmp_path, {"grid": [8, 6, 4]})
    else:
        values = np.random.default_rng(1).uniform(5, 25, (3, 3, 2))
        dataset = make_dataset(values, depth=[5.0, 15.0, 185.0], lat=[10.0, 40.0, 50.0])
        result, _ = read_initial_state(tmp_path, dataset)
    command = ["cdo", "-s", "outputf,%.9f", "-fldmean", "-vertmean", "-selname,temperature"]
    process = subprocess.run(
        [*command, tmp_path / "result.nc"], capture_output=True, text=True, check=True
    )
    assert "Warning" not in process.stderr
    thickness = result.depth_bounds.diff("bound").squeeze()
    heat_content = 4.1e6 * (result.temperature * thickness * result.cell_area).sum()
    assert heat_content.item() == pytest.approx(result.ocean_heat_content.item())
    expected = (
        result.temperature.weighted(thickness).mean("depth").weighted(result.cell_area).mean()
    )
    assert float(process.stdout) == pytest.approx(expected.item())


@pytest.mark.parametrize("has_given_currents", [False, True])
def test_insulated_basin_conserves_heat(tmp_path, has_given_currents):
    generator = np.random.default_rng(2)
    shape = (3, 12, 14)
    lat, lon = (40 + np.cumsum(generator.uniform(0.5, 2, count)) for count in shape[1:])
    dataset = make_dataset(generator.uniform(2, 28, shape), [25.0, 100.0, 300.0], lat, lon)
    dataset["deptho"] = (("lat", "lon"), generator.uniform(0, 600, shape[1:]), {"units": "m"})
    inputs = dict.fromkeys(["initial_temperature", "surface_temperature"], make_input())
    inputs["bathymetry"] = make_input("deptho", max_dry_fraction=0.2)
    for name in ["eastward_velocity", "northward_velocity"] if has_given_currents else []:
        dataset[name] = (dataset.thetao.dims, generator.uniform(-1, 1, shape), {"units": "m/s"})
        inputs[name] = make_input(name, max_adjustment=0.9)
    dataset.to_netcdf(tmp_path / "input.nc")
    model = {"restoring_time_days": 1e12, "inputs": inputs}
    start, stderr = solve_job(tmp_path, model, "--step", 0)
    end, _ = solve_job(tmp_path, model, steps=20000)
    assert end.ocean_heat_content.item() == pytest.approx(start.ocean_heat_content.item(), rel=1e-8)
    assert ("the given currents were adjusted by" in stderr) == has_given_currents


def test_continuation_with_other_currents_conserves_heat(cluster, make_job, tmp_path):
    values = np.random.default_rng(3).uniform(2, 28, (1, 12, 14))
    make_dataset(values, lat=np.arange(40.0, 52), lon=np.arange(14.0)).to_netcdf(
        tmp_path / "input.nc"
    )
    inputs = dict.fromkeys(["initial_temperature", "surface_temperature"], make_input())
    keys = {"model": {"restoring_time_days": 1e12, "inputs": inputs}}
    heat_contents = []
    for _ in range(2):
        run_id = cluster.complete_run(make_job(slices=2, tolerance=0, **keys))
        cluster.run("fetch", run_id, "--output", tmp_path / "result.nc")
        heat_contents.extend(xarray.load_dataset(tmp_path / "result.nc").ocean_heat_content.values)
        keys = {"continue_from": run_id, "model": {"peak_current_m_s": 2}}
    assert heat_contents == pytest.approx([heat_contents[0]] * 4, rel=1e-8)


def test_keys_without_effect_get_a_warning(tmp_path):
    dataset = make_dataset([10, 14, 12], lat=[40.0, 41.0, 42.0], lon=[10.0, 11.0, 12.0])
    dataset["deptho"] = (("lat", "lon"), np.full((3, 3), 4000), {"units": "m"})
    dataset.to_netcdf(tmp_path / "input.nc")
    keys = {"seed": 3, "dx_m": 100, "depth_m": 900, "grid": [3, 3, 4], "peak_current_m_s": 0.1}
    keys["vertical_diffusivity_m2_s"] = 1e-3
    for inputs in (
        {"bathymetry": make_input("deptho")},
        {
            "initial_temperature": make_input(),
            "eastward_velocity": make_input(units="cm/s", allow_adjustment=True),
        },
    ):
        reference, _ = solve_job(tmp_path, {"inputs": inputs})
        for key, value in keys.items():
            result, stderr = solve_job(tmp_path, {"inputs": inputs, key: value})
            has_effect = not result.temperature.equals(reference.temperature)
            assert (f"model.{key}=" in stderr) != has_effect, key
