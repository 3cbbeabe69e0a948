"""A slice in which the coarse solver magnifies errors gets a probe of the fine solver."""

import pytest
from support.model_builders import SLAB_JOB, write_slab_python_model

JOB = SLAB_JOB | {"steps": 1600, "slices": 16, "tolerance": 1e-3}
MEMBERS = """
    coarse_relative_cost = 0.01

    def advance_coarse(self, state, first_step_index, step_count):
        return {"heat": state["heat"] * (1.3**50 if first_step_index == 1300 else 1) + 1e-6}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-12
"""


@pytest.fixture
def run_model(start_cluster, model_environment, model_directory):
    def run_to_outcome(step_body):
        write_slab_python_model(model_directory, step_body, members=MEMBERS)
        cluster = start_cluster(3, environment=model_environment)
        return cluster.wait_for_state(cluster.submit_by_http(JOB), "complete", "failed")

    return run_to_outcome


def test_false_growth_bound_is_not_certified(run_model):
    status = run_model("heat *= 1.3 if 1350 <= step_index < 1400 else 1")
    assert status["state"] == "failed"
    assert status["error"]["code"] == "error_bound_contradicted"
    assert status["accepted_count"] <= 13


def test_growth_of_the_coarse_solver_alone_does_not_fail_the_run(run_model):
    assert run_model("pass")["state"] == "complete"
