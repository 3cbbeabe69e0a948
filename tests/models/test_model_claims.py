"""What a run does with a model's growth bound and range."""

import sys

import pytest
from support.harness import write_job

GROWING_MODEL = """
import numpy as np

class Model:
    version = "1"
    coarse_relative_cost = 0.01
    rejection_errors = (ValueError,)

    def __init__(self, config):
        self.initial_values = np.tile([1e-4, 0, config.get_number("other_value", 0, -1, 1)], 20)
        self.limits = config.get_number("minimum", 0, -9, 9), config.get_number("maximum", 9, 0, 9)
        self.rates = np.tile([1e-3, 0, 0], 20)
        config.add_variable("mass", {"cell": 60})

    def get_initial_state(self):
        return {"mass": self.initial_values}

    def advance_fine(self, state, first_step_index, step_count):
        if (state["mass"] != state["mass"].clip(*self.limits)).any():
            raise ValueError("mass is outside its limits")
        for _ in range(step_count):
            state["mass"] *= 1 + self.rates
        return state

    def advance_coarse(self, state, first_step_index, step_count):
        return {"mass": state["mass"] * (1 + step_count * self.rates)}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-9
"""

# The level falls to 0 in half of the run, and the coarse solver overshoots.
EMPTYING_MODEL = """
import numpy as np

class Model:
    version = "1"
    coarse_relative_cost = 0.01

    def __init__(self, config):
        config.add_variable("level", {"cell": 4})
        config.get_variable_scale("level")
        margin = config.get_number("fixed_margin", 0, 0, 1) or config.tolerance
        self.value_range = (-margin, 1 + margin)

    def get_initial_state(self):
        return {"level": np.ones(4)}

    def advance_fine(self, state, first_step_index, step_count):
        return {"level": state["level"] - np.clip(2048 - first_step_index, 0, step_count) / 2048}

    def advance_coarse(self, state, first_step_index, step_count):
        decrease = np.clip(2048 - first_step_index, 0, step_count) / 2048
        return {"level": state["level"] - 1.001 * decrease}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-12
"""


@pytest.fixture
def model_cluster(start_cluster, tmp_path):
    (tmp_path / "growing.model.py").write_text(GROWING_MODEL)
    (tmp_path / "emptying.model.py").write_text(EMPTYING_MODEL)
    environment = {"PARAREAL_MODEL_DIRECTORY": tmp_path, "PARAREAL_PYTHON": sys.executable}
    return start_cluster(3, environment=environment)


def get_run_error(cluster, job_path):
    run_id = cluster.submit(job_path)
    cluster.run("wait", run_id, exit_code=1)
    return cluster.read_json("status", run_id)["error"]


def test_probe_disproves_the_bound_of_a_model_that_rejects_perturbations(model_cluster, tmp_path):
    # The model accepts every perturbation, only positive ones, or only those toward zero.
    for parameters in ({"minimum": -9}, {}, {"other_value": 1, "maximum": 1, "minimum": -1e-3}):
        model = {"name": "growing"} | parameters
        job = write_job(tmp_path / "job.toml", steps=4000, slices=8, tolerance=1.05e-3, model=model)
        error = get_run_error(model_cluster, job)
        assert error["code"] == "error_bound_contradicted"
        assert "a probe contradicts" in error["message"]


def test_range_margin_covers_a_variable_with_a_larger_tolerance(model_cluster, tmp_path):
    keys = {"steps": 4096, "slices": 16, "tolerance": 1e-5, "tolerances": {"level": 1e-2}}
    job = write_job(tmp_path / "job.toml", **keys, model={"name": "emptying"})
    report = model_cluster.read_json("verify", model_cluster.complete_run(job), "--serial")
    assert 0 < report["true_error"] <= report["error_bound"] <= 1e-5

    write_job(job, **keys, model={"name": "emptying", "fixed_margin": 1e-5})
    assert "[tolerances]" in get_run_error(model_cluster, job)["message"]


def test_perturbation_keeps_the_margin_of_a_larger_tolerance(model_cluster, tmp_path):
    ensemble = {"perturbation": {"amplitude": 1e-3, "count": 4}}
    keys = {"tolerance": 1e-5, "tolerances": {"level": 1e-2}, "ensemble": ensemble}
    job = write_job(tmp_path / "job.toml", **keys, model={"name": "emptying"})
    assert "range from 0 to 1\n" in model_cluster.run("submit", job, exit_code=2).stderr
