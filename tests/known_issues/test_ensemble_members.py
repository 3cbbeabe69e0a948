"""The file of an ensemble in other programs."""

import subprocess

from support.scenarios import TINY_JOB, assert_promise, known_issue


@known_issue("promise-165")
def test_cdo_reads_the_state_of_an_ensemble(cluster, make_job, tmp_path):
    ensemble = {"perturbation": {"count": 2, "amplitude": 0.1}}
    job_path = make_job(**TINY_JOB, name="members", ensemble=ensemble)
    cluster.run("wait", *cluster.run("submit", job_path).stdout.split())
    cluster.run("fetch", "--ensemble", "members", "--output", tmp_path / "a.nc")
    process = subprocess.run(
        ["cdo", "-s", "showname", tmp_path / "a.nc"], capture_output=True, text=True, check=False
    )
    assert_promise("temperature" in process.stdout.split(), process.stderr)
