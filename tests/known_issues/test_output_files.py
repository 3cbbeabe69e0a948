"""Temporary files that are left behind, and results that a reader refuses."""

import os
import signal
from pathlib import Path

import xarray
from support.harness import SMALL_JOB, format_toml, wait_until
from support.scenarios import TINY_JOB, assert_promise, known_issue, start_command


@known_issue("promise-14")
def test_command_that_is_killed_with_its_children_leaves_no_temporary_output(
    client, make_job, tmp_path
):
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    job_path = make_job(**TINY_JOB | {"steps": 10**9})
    arguments = ["serial", job_path, "--output", output_directory / "result.nc"]
    with start_command(client, *arguments) as process:
        wait_until(lambda: any(path.stat().st_size for path in output_directory.iterdir()))
        for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
            os.kill(int(pid), signal.SIGKILL)
    names = [path.name for path in output_directory.iterdir()]
    assert_promise(not names, names)


@known_issue("promise-41")
def test_xarray_opens_a_result_without_records(cluster, make_job, tmp_path):
    first_run_id = cluster.complete_run(make_job(output={"snapshots": SMALL_JOB["steps"]}))
    job_path = tmp_path / "continuation.toml"
    job_path.write_text(format_toml({"steps": 40, "slices": 4, "continue_from": first_run_id}))
    cluster.run("fetch", cluster.complete_run(job_path), "--output", tmp_path / "result.nc")
    try:
        xarray.load_dataset(tmp_path / "result.nc")
    except ValueError as error:
        assert_promise(False, error)
