"""A value is used only at the longitude, latitude and depth at which its file declares it."""

import subprocess

import numpy as np
import pytest
import xarray
from support.input_advice import select_choices
from support.netcdf_files import (
    CommandSolver,
    make_dataset,
    make_input,
    read_initial_state,
    write_basin,
)

LIMITS_M = np.array([0.0, 10, 30, 100, 700])
TILE_LONGITUDES = np.r_[0.0:6, 12:18]


@pytest.fixture
def solver(tmp_path):
    return CommandSolver(tmp_path)


def read_refusal(directory, dataset, input_keys=None, **model):
    return read_initial_state(directory, dataset, input_keys, exit_code=2, **model)[1]


@pytest.mark.parametrize("form", ["listed", "transposed", "unlisted", "absent", "nominal"])
def test_only_the_regular_part_of_a_tripolar_grid_is_read(tmp_path, form):
    dataset = make_dataset(10, lat=np.arange(60.0, 72), lon=[20.0, 21.0, 22.0])
    latitudes = dataset.lat - np.maximum(dataset.lat - 65, 0) * dataset.lon / 40
    dataset["geolat_t"] = latitudes.assign_attrs(units="degrees_N")
    if form in ("listed", "transposed", "absent"):
        dataset.thetao.encoding["coordinates"] = "geolat_t"
    if form == "transposed":
        dataset["geolat_t"] = dataset.geolat_t.T
    if form in ("absent", "nominal"):
        dataset = dataset.drop_vars("geolat_t")
    if form == "nominal":
        dataset.lat.attrs["long_name"] = "h point nominal latitude"
    assert "curvilinear" in read_refusal(tmp_path, dataset)
    assert (
        read_initial_state(tmp_path, dataset, region={"latitude": [60, 65]})[0].latitude[-1] == 65
    )


@pytest.mark.parametrize(
    ("attribute", "mapping_name", "has_direction"),
    [
        ("crs", "rotated_latitude_longitude", False),
        ("crs", "rotated_latitude_longitude", True),
        ("crs: x y", "rotated_latitude_longitude", False),
        ("rotated_pole", "", False),
        ("crs", "oblique_mercator", False),
    ],
)
def test_grid_mapping_of_other_axes_is_refused(tmp_path, attribute, mapping_name, has_direction):
    dataset = make_dataset(10).rename(lon="x", lat="y")
    for name in [] if has_direction else ["x", "y"]:
        dataset[name].attrs = {"units": "degrees", "axis": name.upper()}
    dataset["crs"] = ((), 0, {"grid_mapping_name": mapping_name})
    dataset.thetao.attrs["grid_mapping"] = attribute
    assert "grid_mapping" in read_refusal(tmp_path, dataset)


@pytest.mark.parametrize("axis", ["lon", "lat"])
def test_absent_band_is_not_interpolated(solver, tmp_path, axis):
    dataset = make_dataset(10, **{axis: TILE_LONGITUDES})
    dataset["thetao"] = dataset.thetao.where(dataset[axis] < 9, 30)
    assert "gap from" in read_refusal(tmp_path, dataset)
    inputs = write_basin(solver, **{axis: np.arange(18.0)}) | {"surface_temperature": make_input()}
    assert "gap from" in solver.read_refusal(inputs)
    write_basin(solver, **{axis: [4.5, 5.5]})
    assert solver.compute_surface(inputs, restoring_time_days=1.0000001) == pytest.approx(10)


def make_layers(limits_m=LIMITS_M):
    dataset = make_dataset(10, depth=(limits_m[1:] + limits_m[:-1]) / 2)
    dataset.depth.attrs["bounds"] = "limits"
    return dataset.assign(limits=(("depth", "nv"), np.c_[limits_m[:-1], limits_m[1:]]))


@pytest.mark.parametrize("order", [("time", "depth", "nv"), ("nv", "depth", "time")])
def test_depth_bounds_may_have_a_time_dimension(tmp_path, order):
    time = xarray.DataArray([4.5, 5.5], dims="time", attrs={"units": "days since 2021-01-01"})
    dataset = xarray.concat([make_layers()] * 2, time).transpose(*order, ...)
    dataset.time.attrs = time.attrs
    keys = {"time_index": 0}
    result, _ = read_initial_state(tmp_path, dataset, keys)
    np.testing.assert_array_equal(result.depth_bounds[:, 1], LIMITS_M[1:])
    dataset.limits[{"time": 1}] *= 1.1
    assert "levels_m = [5, 20, 65, 400]" in read_refusal(tmp_path, dataset, keys)
    read_initial_state(tmp_path, dataset, keys, region={"levels_m": [5, 20, 65, 400]})


def test_selected_levels_keep_their_edges(tmp_path):
    dataset = make_layers().drop_vars("limits").assign_coords(faces=LIMITS_M)
    dataset.depth.attrs = {"units": "m", "edges": "faces"}
    result, _ = read_initial_state(tmp_path, dataset.isel(depth=slice(3)))
    np.testing.assert_array_equal(result.depth_bounds[:, 1], LIMITS_M[1:4])


def test_deep_first_layer_does_not_cover_the_surface(tmp_path):
    dataset = make_layers(np.array([100.0, 200, 700]))
    assert "does not cover the surface" in read_refusal(tmp_path, dataset)
    assert "covers depth 100 to" in read_refusal(tmp_path, dataset, region={"levels_m": [5, 150]})
    read_initial_state(tmp_path, dataset, region={"levels_m": [150, 450]})


def test_parametric_levels_in_metres_are_refused(tmp_path):
    dataset = make_dataset(10, depth=[5.0, 20.0])
    dataset.depth.attrs["formula_terms"] = "sigma: s eta: e depth: h zlev: depth"
    assert "terrain-following" in read_refusal(tmp_path, dataset)


@pytest.mark.parametrize("index", [0, [0]], ids=["scalar", "dimension"])
@pytest.mark.parametrize(
    ("level", "attributes", "is_surface"),
    [
        (1000, {"units": "m", "positive": "down"}, False),
        (-1000, {"units": "m", "positive": "up"}, False),
        (850, {"units": "hPa"}, False),
        (500, {"units": "dbar", "axis": "Z"}, False),
        (-0.98, {"standard_name": "ocean_s_coordinate_g2", "positive": "up"}, False),
        (-0.02, {"standard_name": "ocean_s_coordinate_g2", "positive": "up"}, True),
        (2, {"units": "m", "positive": "up"}, True),
        (500, {"units": "cm", "positive": "down"}, True),
        (1, {"axis": "Z"}, True),
    ],
)
def test_single_level_must_lie_at_the_surface(solver, index, level, attributes, is_surface):
    dataset = make_dataset(4).rename(depth="k").assign_coords(k=("k", [level], attributes))
    inputs = {"surface_temperature": solver.write_input(dataset.isel(k=index))}
    if is_surface:
        assert solver.read_forcing("2019-01-01") == 4
    else:
        assert "the only level lies at" in solver.read_refusal(inputs)


def test_cells_one_and_a_half_times_as_wide_are_all_interpolated(tmp_path):
    longitudes = -41 + (np.arange(80) + 0.5) / 10
    values = np.random.default_rng(1).uniform(14, 16, 80)
    region = {"longitude": [-40, -34], "latitude": [40, 40.3], "resolution_degrees": 0.15}
    result, _ = read_initial_state(tmp_path, make_dataset(values, lon=longitudes), region=region)
    expected = np.interp(result.longitude, longitudes, values)
    np.testing.assert_allclose(result.temperature[0, 0, 0], expected)


@pytest.mark.parametrize("displacement_degrees", [0, 5])
def test_remapped_positions_may_differ_by_a_source_cell(solver, tmp_path, displacement_degrees):
    dataset = make_dataset(15, lat=np.arange(30.1, 50, 0.7), lon=np.arange(0.1, 20, 0.7))
    latitudes = dataset.lat + 0 * dataset.lon + displacement_degrees
    dataset["geolat"] = latitudes.assign_attrs(units="degrees_north")
    solver.write_input(dataset, "source.nc")
    command = ["cdo", "-s", "remapnn,r360x181", "source.nc", "input.nc"]
    subprocess.run(command, cwd=tmp_path, check=True)
    inputs = write_basin(solver) | {"surface_temperature": make_input()}
    if displacement_degrees:
        assert "curvilinear" in solver.read_refusal(inputs)
    else:
        assert solver.compute_surface(inputs, restoring_time_days=1.0000001) == pytest.approx(15)


@pytest.mark.parametrize("attribute_name", ["bounds", "edges"])
@pytest.mark.parametrize(
    "depths_m", [[5.0, 20.0, 50.0], [5.0, 15.0, 25.0], [0.0, 10.0, 30.0], [5.0]]
)
def test_lost_layer_bounds_need_a_key(tmp_path, attribute_name, depths_m):
    dataset = make_dataset(10, depth=depths_m)
    expected, _ = read_initial_state(tmp_path, dataset)
    dataset.depth.attrs[attribute_name] = "depth_bnds"
    select_choices(read_refusal(tmp_path, dataset), levels_m=depths_m)
    result, _ = read_initial_state(tmp_path, dataset, region={"levels_m": depths_m})
    assert result.ocean_heat_content.item() == expected.ocean_heat_content.item()


@pytest.mark.parametrize("region", [{}, {"max_depth_m": 20}])
def test_layer_edges_replace_lost_bounds(tmp_path, region):
    """xarray drops the bounds of a selected variable, and keeps the attribute that names them."""
    dataset = make_dataset(np.reshape([20, 15, 5], (3, 1, 1)), depth=(5.0, 15.0, 25.0))
    dataset["limits"] = (("depth", "nv"), [[0, 10], [10, 21], [21, 27]])
    dataset.depth.attrs["bounds"] = "limits"
    expected, _ = read_initial_state(tmp_path, dataset, region=region)
    dataset = dataset[["thetao"]]
    assert "layer_edges_m = [0, 10, 20" in read_refusal(tmp_path, dataset, region=region)
    result, _ = read_initial_state(
        tmp_path, dataset, region=region | {"layer_edges_m": [0, 10, 21, 27]}
    )
    assert result.problem_sha256 == expected.problem_sha256
    for edges_m in ([0, 10], [0, 16, 21, 27]):
        assert "does not enclose the level at 15 m" in read_refusal(
            tmp_path, dataset, region=region | {"layer_edges_m": edges_m}
        )
