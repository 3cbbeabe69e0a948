"""New ocean-heat jobs that would solve another problem than their author meant are refused."""

import numpy as np
import pytest
from netcdf_files import (
    CommandSolver,
    make_dataset,
    write_basin,
)

AXES = {"lat": [40.0, 41.0, 42.0], "lon": [10.0, 11.0, 12.0]}


@pytest.mark.parametrize(
    ("speeds", "other_arrays", "is_accepted"),
    [
        ([0.1], {}, False),
        ([0, 0.1], {}, False),
        ([0], {}, True),
        ([0.1], {"boundary_temperature": np.full((1, 12), 10)}, True),
        ([0.1], {"velocity_potential": np.zeros((1, 3, 3))}, True),
    ],
)
def test_uploaded_currents_with_divergence_need_a_potential(
    cluster, speeds, other_arrays, is_accepted
):
    arrays = other_arrays | {
        "longitude": AXES["lon"],
        "latitude": AXES["lat"],
        "depth": [5],
        "initial_temperature": np.full((1, 3, 3), 10),
        "eastward_velocity": np.multiply.outer(speeds, np.ones((1, 3, 3))),
    }
    inputs = {
        name: cluster.upload_array(np.ravel(values)) | {"shape": np.shape(values)}
        for name, values in arrays.items()
    }
    response = cluster.post_job({"steps": 2, "slices": 1, "model": {"inputs": inputs}})
    assert response.status == (200 if is_accepted else 400), response
    assert ("divergence" in str(response.body)) != is_accepted


def test_current_that_the_walls_remove_needs_the_key_allow_adjustment(tmp_path):
    solver = CommandSolver(tmp_path)
    inputs = write_basin(solver, **AXES)
    inputs["eastward_velocity"] = solver.write_input(make_dataset(0.1, **AXES), units="m/s")
    assert "allow_adjustment = true" in solver.read_refusal(inputs)
    open_inputs = inputs | {"boundary_temperature": inputs["initial_temperature"]}
    assert solver.compute_surface(open_inputs) == pytest.approx(10)
    inputs["eastward_velocity"]["allow_adjustment"] = True
    assert solver.compute_surface(inputs) == pytest.approx(10)
