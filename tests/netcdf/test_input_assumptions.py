"""The limits of the input rules: what a file must declare, because its values cannot show it."""

import numpy as np
import pytest
from support.input_advice import select_choices
from support.netcdf_files import (
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    read_initial_state,
)

AXES = {"lat": 30.0 + np.arange(12), "lon": 10.0 + np.arange(12)}


def make_filled_basin(fill_value, zero=0.0):
    dataset = make_dataset(zero + 20, **AXES)
    dataset.thetao[0, :, :5] = fill_value
    return dataset


@pytest.mark.parametrize(
    ("units", "zero", "fill_value"), [("degC", 0, -1), ("degC", 0, -9.99), ("K", 273.15, 271.35)]
)
def test_constant_on_the_land_of_the_bathymetry_needs_a_key(tmp_path, units, zero, fill_value):
    dataset = make_filled_basin(fill_value, zero)
    # The coasts differ by one column, which would start at the fill value.
    depths = np.where(np.arange(12) < 4, np.nan, np.full((12, 12), 10.0))
    dataset["deptho"] = (("lat", "lon"), depths, {"units": "m"})
    keys = {"units": units, "max_dry_fraction": 0.2}
    _, message = read_initial_state(tmp_path, dataset, keys, exit_code=2)
    select_choices(message, missing_value=[fill_value])
    result, _ = read_initial_state(tmp_path, dataset, keys | {"missing_value": [fill_value]})
    assert float(result.temperature.min()) == pytest.approx(20)


def test_plausible_constant_is_water_if_no_input_marks_the_land(tmp_path):
    """Water under sea ice has one temperature too."""
    result, _ = read_initial_state(tmp_path, make_filled_basin(-1))
    assert int(result.sea_mask.sum()) == 12 * 12
    result, _ = read_initial_state(tmp_path, make_filled_basin(-1), {"missing_value": [-1]})
    assert int(result.sea_mask.sum()) == 12 * 7


def test_trailing_mean_in_mid_month_is_refused_only_if_the_file_declares_it(tmp_path):
    solver = CommandSolver(tmp_path)
    edges = (np.datetime64("2019-01") + np.arange(9)).astype("datetime64[h]")
    stamps = (edges[:-1] + np.diff(edges) // 2)[2:]
    means = np.convolve(np.arange(1.0, 9), np.ones(3) / 3, "valid")
    inputs = {"surface_temperature": make_input()}

    solver.write_input(make_records(stamps, means, bounds=[edges[:-3], edges[3:]]))
    assert "bounds" in solver.read_refusal(inputs, start_date="2019-05-01")
    dataset = make_records(stamps, means)
    solver.write_input(dataset.assign_attrs(history="cdo runmean,3 in.nc out.nc"))
    assert "running mean" in solver.read_refusal(inputs, start_date="2019-05-01")
    # This file has the bytes of true monthly means, and is read as such.
    solver.write_input(dataset)
    assert solver.read_forcing("2019-05-16 12:00") == pytest.approx(means[2])
