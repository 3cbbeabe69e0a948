"""What a token or a model can reach by design."""

from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import Client
from support.isolation import UNISOLATED_ENVIRONMENT
from support.scenarios import TINY_JOB, assert_promise, known_issue


def create_analyst(cluster, directory, name):
    issued = cluster.read_json("token", "issue", name, "--output", directory / name)
    return Client(issued["client_config"], cluster.environment)


@known_issue("security-101")
def test_analysts_model_cannot_read_a_file_beside_the_key(start_cluster, tmp_path):
    cluster = start_cluster(2, environment=UNISOLATED_ENVIRONMENT)
    canary_path = cluster.directory.resolve() / "canary"
    canary_path.touch((cluster.directory / "cluster.key").stat().st_mode)
    script = f"{COUNTER_SCRIPT}if [ -r {canary_path} ]; then echo readable > sum_$step.txt; fi\n"
    analyst = create_analyst(cluster, tmp_path, "ana")
    job_path = write_counter_job(tmp_path / "job.toml", script=script, steps=2, slices=1)
    analyst.run("fetch", analyst.complete_run(job_path), "--output", tmp_path / "result")
    output = (tmp_path / "result/slice_00000/outputs/sum_2.txt").read_text()
    assert_promise(output == "6\n", output)


@known_issue("security-103")
def test_analysts_have_their_own_runs_and_request_ids(start_cluster, make_job, tmp_path):
    cluster = start_cluster(2)
    first, second = (create_analyst(cluster, tmp_path, name) for name in ("ana", "bob"))
    arguments = ["submit", make_job(**TINY_JOB), "--request-id", "night"]
    run_id = first.run(*arguments).stdout.strip()
    can_read = second.run("status", run_id, exit_code=None).returncode == 0
    can_submit = second.run(*arguments, exit_code=None).returncode == 0
    assert_promise(can_submit and not can_read, f"{can_read=}, {can_submit=}")
