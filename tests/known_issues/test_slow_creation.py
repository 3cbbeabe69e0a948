"""A model whose creation takes longer than the timeout of a solve."""

from support.model_builders import write_slab_python_model
from support.scenarios import assert_promise, known_issue
from support.transient_faults import JOB, MEMBERS, run_job


@known_issue("hang-44", is_race=True)
def test_creation_does_not_count_toward_the_solve_timeout(
    start_cluster, model_directory, model_environment
):
    members = MEMBERS.replace("COARSE_BODY", "assert first_step_index != 300")
    write_slab_python_model(model_directory, "pass", "time.sleep(2)", "", members)
    cluster = start_cluster(2, environment=model_environment)
    outcome = run_job(cluster, JOB | {"splitting": False, "solve_timeout_s": 1})
    assert_promise(outcome != "worker_failure", outcome)
