"""A model whose solvers fail once for each fault that a test injects."""

import contextlib

from support.model_builders import SLAB_JOB, write_slab_python_model

JOB = SLAB_JOB | {"steps": 1600, "slices": 16, "tolerance": 1e-3}
HEADER = """
def count_global_faults():
    return len(list(FAULT_DIRECTORY.glob("global-*")))

def has_fault(model, is_target):
    for path in sorted(FAULT_DIRECTORY.glob("pending-*"))[: int(is_target)]:
        path.rmdir()
        model.is_broken = SCOPE == "instance"
        if SCOPE == "all instances":
            (FAULT_DIRECTORY / f"global-{time.time_ns()}").mkdir()
        return True
    return model.is_broken or model.global_fault_count != count_global_faults()

def initialize_model(model):
    model.is_broken = False
    model.global_fault_count = count_global_faults()
    (FAULT_DIRECTORY / f"start-{os.getpid()}-{time.time_ns()}").mkdir()
"""
MEMBERS = """
    coarse_relative_cost = 0.01
    rejection_errors = (ZeroDivisionError,)

    def advance_coarse(self, state, first_step_index, step_count):
        heat = state["heat"]
        is_screening = bool(heat[0] > 4e-4)
        COARSE_BODY
        return {"heat": heat + 1e-6}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-12
"""
FAILING_COARSE_BODY = "assert not has_fault(self, first_step_index == 1300 and not is_screening)"
# Only the screening of slice 13 detects this growth.
GROWING_STEP_BODY = "heat *= 1.3 if 1350 <= step_index < 1400 else 1"
NAN_SCREENING_BODY = (
    "if first_step_index == 1300: heat *= np.nan if has_fault(self, is_screening) else 1.3**50"
)


def write_faulty_model(
    model_directory, scope, step_body="pass", coarse_body="pass", creation_time_s=0
):
    """`scope` is what one fault affects: "call", "instance" or "all instances"."""
    fault_directory = model_directory.parent / "faults"
    fault_directory.mkdir()
    write_slab_python_model(
        model_directory,
        step_body,
        f"initialize_model(self); time.sleep({creation_time_s})",
        f'SCOPE = {scope!r}; FAULT_DIRECTORY = pathlib.Path("{fault_directory}"){HEADER}',
        MEMBERS.replace("COARSE_BODY", coarse_body),
    )


@contextlib.contextmanager
def inject_faults(model_directory, fault_count=1):
    """Asserts that the model has consumed each fault when the context ends."""
    paths = [model_directory.parent / f"faults/pending-{index}" for index in range(fault_count)]
    for path in paths:
        path.mkdir()
    yield
    assert not any(path.exists() for path in paths)


def count_model_starts(model_directory):
    return len(list(model_directory.parent.glob("faults/start-*")))


def summarize_status(status):
    return status.get("error", {}).get("code") or (status["work_ratio"], status["error_bound"])


def run_job(cluster, job=JOB):
    run_id = cluster.submit_by_http(job)
    return summarize_status(cluster.wait_for_state(run_id, "complete", "failed"))
