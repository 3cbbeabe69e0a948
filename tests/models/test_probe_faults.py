"""A transient failure of a solve in a growth probe or screening does not change a run's outcome."""

import pytest
from support.model_builders import SLAB_JOB, write_slab_python_model

JOB = SLAB_JOB | {"steps": 1600, "slices": 16, "tolerance": 1e-3}
# The fault lasts in the worker, like the death of a persistent child process.
HEADER = """
def call_solver(model):
    with open(TEST_DIRECTORY / "calls", "a") as file:
        file.write(".")
        call_number = file.tell()
    if call_number == int((TEST_DIRECTORY / "fault").read_text()):
        model.has_fault = True
    if model.has_fault:
        raise RuntimeError("the solver was killed")
"""
MEMBERS = """
    coarse_relative_cost = 0.01
    rejection_errors = (AssertionError,)
    has_fault = False

    def advance_coarse(self, state, first_step_index, step_count):
        heat = state["heat"]
        COARSE_BODY
        return {"heat": heat + 1e-6}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-12
"""
# Only the probe of the last slice makes such calls.
IS_PROBE = "(first_step_index, step_count) == (1500, 1)"


class FaultyModel:
    def __init__(self, start_cluster, environment, directory):
        self.call_log_path = directory / "calls"
        self.fault_path = directory / "fault"
        self.cluster = start_cluster(2, environment=environment)

    def get_call_count(self):
        return self.call_log_path.stat().st_size

    def run_job(self, failing_call_number=0):
        self.call_log_path.write_text("")
        self.fault_path.write_text(str(failing_call_number))
        status = self.cluster.wait_for_state(self.cluster.submit_by_http(JOB), "complete", "failed")
        assert self.get_call_count() >= max(failing_call_number, 1)
        return status


@pytest.fixture
def start_model(start_cluster, model_environment, model_directory, tmp_path):
    def start_faulty_model(step_body, coarse_body="pass"):
        members = MEMBERS.replace("COARSE_BODY", coarse_body)
        header = f'TEST_DIRECTORY = pathlib.Path("{tmp_path}"){HEADER}'
        write_slab_python_model(model_directory, step_body, header=header, members=members)
        return FaultyModel(start_cluster, model_environment, tmp_path)

    return start_faulty_model


@pytest.mark.parametrize("rejects_perturbations", [False, True])
def test_fault_in_a_probe_does_not_change_the_work(start_model, rejects_perturbations):
    check = "assert heat.min() >= 0" if rejects_perturbations else "pass"
    model = start_model(f"if {IS_PROBE}: call_solver(self); {check}")
    expected = model.run_job()
    assert expected["state"] == "complete"
    for failing_call_number in (1, model.get_call_count() // 2 + 1):
        status = model.run_job(failing_call_number)
        for key in ("state", "work_ratio", "error_bound"):
            assert status[key] == expected[key]
        model.cluster.run("verify", status["run_id"], "--recompute")


def test_fault_in_a_screening_does_not_hide_a_false_growth_bound(start_model):
    # Only the perturbed state of the screening exceeds 4e-4.
    model = start_model(
        "heat *= 1.3 if 1350 <= step_index < 1400 else 1",
        "if first_step_index == 1300: heat[0] > 4e-4 and call_solver(self); heat *= 1.3**50",
    )
    status = model.run_job(failing_call_number=1)
    assert status["state"] == "failed"
    assert status["error"]["code"] == "error_bound_contradicted"
    assert status["accepted_count"] <= 13
