"""Means over every step, of a solver that is costly to call."""

from support.harness import Client
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import assert_promise, known_issue


@known_issue("hang-21")
def test_monthly_means_do_not_call_the_solver_at_every_step(
    model_environment, model_directory, make_job, tmp_path
):
    log_path = tmp_path / "calls"
    fine_body = f'FILE* log = fopen("{log_path}", "a"); fputc(0, log); fclose(log);'
    compile_slab_plugin(model_directory, fine_body, create_body="info->step_duration_s = 3600;")
    step_count = 59 * 24
    job_path = make_job(**SLAB_JOB | {"steps": step_count, "output": {"means": "month"}})
    Client(environment=model_environment).run("serial", job_path, "--output", tmp_path / "means.nc")
    call_count = log_path.stat().st_size
    assert_promise(call_count < step_count, f"{call_count=}")
