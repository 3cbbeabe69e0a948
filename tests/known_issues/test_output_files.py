"""Temporary files that are left behind."""

from harness import wait_until

from .support import TINY_JOB, assert_promise, known_issue, start_command


@known_issue("promise-14")
def test_killed_command_leaves_no_temporary_output(client, make_job, tmp_path):
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    job_path = make_job(**TINY_JOB | {"steps": 10**9})
    with start_command(client, "serial", job_path, "--output", output_directory / "result.nc"):
        wait_until(lambda: any(path.stat().st_size for path in output_directory.iterdir()))
    names = [path.name for path in output_directory.iterdir()]
    assert_promise(not names, names)
