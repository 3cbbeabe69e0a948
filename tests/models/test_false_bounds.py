"""A certificate assumes the model's declared bound, and `verify --serial` does not."""

from support.model_builders import SLAB_JOB, write_slab_python_model


def test_serial_verification_finds_a_growth_that_no_probe_sees(
    start_cluster, model_directory, model_environment, make_job
):
    members = """
    coarse_relative_cost = 0.01

    def advance_coarse(self, state, first_step_index, step_count):
        return {"heat": state["heat"] + 1e-6}, 1

    def get_error_bounds(self, first_step_index, step_count):
        return 1, 1e-12
"""
    step_body = "heat *= 1.3 if 1350 <= step_index < 1400 else 1"
    write_slab_python_model(model_directory, step_body, members=members)
    cluster = start_cluster(3, environment=model_environment)
    job_path = make_job(**SLAB_JOB | {"steps": 1600, "slices": 16, "tolerance": 1e-3})
    verification = cluster.read_json(
        "verify", cluster.complete_run(job_path), "--serial", exit_code=1
    )
    assert not verification["verified"]
    assert "slice_index=13" in str(verification["error"])
