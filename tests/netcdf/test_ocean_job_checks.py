"""New ocean-heat jobs that would solve another problem than their author meant are refused."""

import numpy as np
import pytest
from support.input_advice import select_choices
from support.netcdf_files import (
    CommandSolver,
    make_dataset,
    make_input,
    make_records,
    solve_job,
    write_basin,
)

AXES = {"lat": [40.0, 41.0, 42.0], "lon": [10.0, 11.0, 12.0]}


def upload_currents(cluster, speeds, other_arrays, velocity_name="eastward_velocity"):
    arrays = other_arrays | {
        "longitude": AXES["lon"],
        "latitude": AXES["lat"],
        "depth": [5],
        "initial_temperature": np.full((1, 3, 3), 10),
        velocity_name: np.multiply.outer(speeds, np.ones((1, 3, 3))),
    }
    return {
        name: cluster.upload_array(np.ravel(values)) | {"shape": np.shape(values)}
        for name, values in arrays.items()
    }


def test_start_date_with_a_clock_time_without_a_colon_is_refused(cluster, tmp_path):
    model = {"grid": [4, 4, 2], "start_date": "2021-07-16 1200"}
    assert "model.start_date=" in solve_job(tmp_path, model, exit_code=2)[1]
    response = cluster.post_job({"steps": 2, "slices": 1, "model": model})
    assert response.status == 400 and "model.start_date=" in str(response.body)
    result, _ = solve_job(tmp_path, model | {"start_date": "2021-07-16 +1200"}, "--step", 0)
    assert str(result.time.values[0]) == "2021-07-15 12:00:00"


def test_gap_does_not_extend_the_outermost_records(tmp_path):
    solver = CommandSolver(tmp_path)
    stamps = np.datetime64("2019-03-01T12") + 24 * np.r_[0, 30:40, 70]
    keys = solver.write_input(make_records(stamps, [15] * 12), max_gap_days=31)
    for date in ("2019-02-25", "2019-05-14"):
        assert "cover the run" in solver.read_refusal(
            {"surface_temperature": keys}, start_date=date
        )
    for date in ("2019-03-01", "2019-05-10"):
        assert solver.read_forcing(date, max_gap_days=31) == 15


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
    inputs = upload_currents(cluster, speeds, other_arrays)
    response = cluster.post_job({"steps": 2, "slices": 1, "model": {"inputs": inputs}})
    assert response.status == (200 if is_accepted else 400), response
    assert ("divergence" in str(response.body)) != is_accepted


def post_currents_with_potential(cluster, speeds):
    """Each northward speed is one part, with the potential of 0.1 m/s between walls."""
    potential = 0.1 * 6371e3 * np.outer(np.radians([0, 1, 2]), np.ones(3))[None]
    arrays = {"velocity_potential": potential}
    if len(speeds) == 2:
        arrays |= {
            "northward_velocity.part1": np.full((1, 1, 3, 3), speeds[1]),
            "northward_velocity_times": [0.25, 0.75],
            "velocity_potential.part1": potential,
            "velocity_rates": np.full((2, 3), 1e-5),
        }
    inputs = upload_currents(cluster, speeds[:1], arrays, "northward_velocity")
    return cluster.post_job({"steps": 2, "slices": 1, "model": {"inputs": inputs}})


@pytest.mark.parametrize("part_count", [1, 2])
@pytest.mark.parametrize(("speed", "status"), [(0.1, 200), (0.2, 400)])
def test_potential_of_other_currents_is_refused(cluster, part_count, speed, status):
    response = post_currents_with_potential(cluster, [speed] * part_count)
    assert response.status == status, response
    assert ("divergence" in str(response.body)) == (status == 400)


def test_stale_potential_in_a_later_part_is_refused(cluster):
    response = post_currents_with_potential(cluster, [0.1, 0.2])
    assert response.status == 400 and "record 1 of the currents" in str(response.body), response


@pytest.mark.parametrize(
    ("speeds", "potential_speeds", "status"),
    [
        ([0.1, 0.2], [0.1, 0.2], 200),
        ([0.2, 0.2], [0.1, 0.1], 400),
        ([0.1, 0.2], [0, 0], 200),
        ([0, 0.2], [0, 0.2], 200),
        ([0, 0.2], [0, 0.1], 400),
    ],
)
def test_unsplit_potential_of_split_currents_is_checked(cluster, speeds, potential_speeds, status):
    unit_potential = 6371e3 * np.outer(np.radians([0, 1, 2]), np.ones(3))
    arrays = {
        "northward_velocity.part1": np.full((1, 1, 3, 3), speeds[1]),
        "northward_velocity_times": [0.25, 0.75],
        "velocity_potential": np.multiply.outer(potential_speeds, unit_potential),
        "velocity_rates": np.full((2, 3), 1e-5),
    }
    inputs = upload_currents(cluster, speeds[:1], arrays, "northward_velocity")
    response = cluster.post_job({"steps": 2, "slices": 1, "model": {"inputs": inputs}})
    assert response.status == status, response
    assert ("divergence" in str(response.body)) == (status == 400)


@pytest.mark.parametrize("names_predecessor", [False, True])
@pytest.mark.parametrize(("speed", "status"), [(0, 200), (0.1, 400)])
def test_new_currents_after_step_zero_are_checked(cluster, names_predecessor, speed, status):
    job = {"steps": 2, "slices": 1, "model": {"inputs": upload_currents(cluster, [0], {})}}
    if names_predecessor:
        job["predecessor_run_id"] = cluster.post_job(job).body["run_id"]
    inputs = upload_currents(cluster, [speed] * 2, {"initial_state": [10] * 9})
    response = cluster.post_job(
        job | {"first_step": 2, "inherited_error_bound": 0, "model": {"inputs": inputs}}
    )
    assert response.status == status, response
    assert ("divergence" in str(response.body)) == (status == 400)


def test_current_that_the_walls_remove_needs_a_key(tmp_path):
    solver = CommandSolver(tmp_path)
    inputs = write_basin(solver, **AXES)
    inputs["eastward_velocity"] = solver.write_input(make_dataset(0.1, **AXES), units="m/s")
    assert "max_adjustment = 1 " in solver.read_refusal(inputs)
    open_inputs = inputs | {"boundary_temperature": inputs["initial_temperature"]}
    assert solver.compute_surface(open_inputs) == pytest.approx(10)
    inputs["eastward_velocity"]["allow_adjustment"] = True
    assert solver.compute_surface(inputs) == pytest.approx(10)


@pytest.mark.parametrize(("mean_m_s", "limit"), [(0.001, None), (0.02, 0.13), (0.1, 0.55)])
def test_adjustment_above_its_limit_is_refused(tmp_path, mean_m_s, limit):
    """Walls remove the mean of a gyre's eastward faces: a change of mean / hypot(mean, 0.15)."""
    solver = CommandSolver(tmp_path)
    axes = {"lat": [-0.5, 0.5]}
    gyre_m_s = 0.15 / np.sqrt(2) * np.array([1, -1])
    inputs = write_basin(solver, **axes)
    for name, values in (("eastward", mean_m_s + gyre_m_s[:, None]), ("northward", -gyre_m_s)):
        inputs[f"{name}_velocity"] = solver.write_input(
            make_dataset(values, **axes), f"{name}.nc", units="m/s"
        )
    if limit:
        sufficient_limit = round(limit + 0.01, 2)
        select_choices(solver.read_refusal(inputs), max_adjustment=sufficient_limit)
        inputs["northward_velocity"]["max_adjustment"] = limit
        (choice,) = select_choices(solver.read_refusal(inputs), max_adjustment=sufficient_limit)
        assert choice.table == "model.inputs.northward_velocity"
        inputs["northward_velocity"] |= choice.keys
    assert solver.compute_surface(inputs) == pytest.approx(10)


@pytest.mark.parametrize("speed_m_s", [1e-40, 1e-42, 1e-44])
def test_subnormal_currents_are_accepted(tmp_path, speed_m_s):
    solver = CommandSolver(tmp_path)
    inputs = write_basin(solver, **AXES)
    dataset = make_dataset(speed_m_s * np.arange(9).reshape(3, 3), **AXES)
    inputs["eastward_velocity"] = solver.write_input(
        dataset, units="m/s", allow_adjustment=True, missing_value=[]
    )
    assert solver.compute_surface(inputs) == pytest.approx(10)


@pytest.mark.parametrize(("key", "exit_code"), [("dx_m", 2), ("horizontal_diffusivity_m2_s", 0)])
def test_ensemble_over_a_key_without_effect_is_refused(tmp_path, key, exit_code):
    make_dataset(10).to_netcdf(tmp_path / "input.nc")
    model = {"dx_m": 100, "inputs": {"initial_temperature": make_input()}}
    ensemble = {"values": {"model": {key: [5000, 20000]}}}
    _, message = solve_job(tmp_path, model, "--member", 0, exit_code=exit_code, ensemble=ensemble)
    assert "has no effect" in message
    assert ("ensemble.values" in message) == (exit_code == 2)
