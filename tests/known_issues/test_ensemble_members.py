"""Ensembles whose members have several owners."""

from support.scenarios import TINY_JOB, assert_promise, known_issue


@known_issue("promise-165")
def test_ensemble_includes_the_members_of_all_its_owners(cluster, make_job, tmp_path):
    job_path = make_job(**TINY_JOB, name="groups", ensemble={"values": {"owner": ["a", "b"]}})
    statuses = cluster.read_json_lines("submit", job_path)
    cluster.run("wait", *(status["run_id"] for status in statuses))
    options = ["--ensemble", statuses[0]["ensemble"]["ensemble_id"], "--output", tmp_path / "a.nc"]
    process = cluster.run("fetch", *options, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)
