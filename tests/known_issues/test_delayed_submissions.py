"""The protection of a model's caches delays submissions."""

from support.harness import wait_until
from support.model_builders import SLAB_JOB, write_slab_python_model
from support.scenarios import assert_promise, known_issue

# Three times the 5 s after which a validation interrupts the job's first steps.
SUBMISSION_TIMEOUT_S = 15


def assert_prompt_submission(cluster):
    response = cluster.post_job(SLAB_JOB, timeout_s=SUBMISSION_TIMEOUT_S)
    has_timed_out = "TimeoutError" in response.body.get("transport_error", "")
    assert_promise(not has_timed_out, f"no response within {SUBMISSION_TIMEOUT_S} s")
    assert response.status == 200, response


@known_issue("wrong-28")
def test_slow_solver_with_an_open_log_delays_no_submission(
    start_cluster, model_environment, model_directory, tmp_path
):
    step_body = f'log_file = open("{tmp_path}/solver.log", "a"); time.sleep(20)'
    write_slab_python_model(model_directory, step_body)
    assert_prompt_submission(start_cluster(2, environment=model_environment))


@known_issue("wrong-28")
def test_lock_of_a_cancelled_constructor_delays_no_submission(
    start_cluster, model_environment, model_directory, tmp_path
):
    # The first constructor is that of the validation. Only the second one hangs.
    header = f"""
import fcntl

def hang_once_with_lock():
    with open("{tmp_path}/lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (marker_path := pathlib.Path("{tmp_path}/validated")).exists():
            marker_path.touch()
        elif not (marker_path := pathlib.Path("{tmp_path}/hung")).exists():
            marker_path.touch()
            time.sleep(1000)
"""
    write_slab_python_model(model_directory, init_body="hang_once_with_lock()", header=header)
    cluster = start_cluster(2, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB)
    wait_until((tmp_path / "hung").exists)
    cluster.run("cancel", run_id)
    assert_prompt_submission(cluster)
