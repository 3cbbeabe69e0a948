"""Result files that are mixed, mislabelled, replaced or left behind."""

import contextlib
import signal

import pytest
import xarray
from harness import Client, wait_until
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import assert_promise, known_issue, start_command


@pytest.fixture
def start_paused_solve(model_directory, model_environment, make_job, tmp_path):
    """Starts `serial`, and returns once it solves. The solve waits for the file "resumed"."""
    fine_body = f"""fclose(fopen("{tmp_path}/solving", "w"));
                    while (access("{tmp_path}/resumed", F_OK) != 0) usleep(10000);"""
    compile_slab_plugin(model_directory, fine_body)
    client = Client(environment=model_environment | {"TMPDIR": tmp_path})
    with contextlib.ExitStack() as stack:

        def start_solve(*options):
            process = stack.enter_context(
                start_command(client, "serial", make_job(**SLAB_JOB), *options)
            )
            wait_until((tmp_path / "solving").exists)
            (tmp_path / "solving").unlink()
            return process

        yield start_solve


@known_issue("promise-14")
def test_concurrent_commands_write_into_one_new_directory(start_paused_solve, tmp_path):
    processes = [start_paused_solve("--step", step, "--raw", tmp_path / "raw") for step in (3, 5)]
    (tmp_path / "resumed").touch()
    errors = [process.communicate()[1] for process in processes]
    assert_promise([process.returncode for process in processes] == [0, 0], errors)


@known_issue("promise-14")
def test_killed_command_leaves_no_temporary_output(start_paused_solve, tmp_path):
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    process = start_paused_solve("--output", output_directory / "result.nc")
    process.send_signal(signal.SIGHUP)
    (tmp_path / "resumed").touch()
    process.wait()
    names = {path.name for path in output_directory.iterdir()}
    assert_promise(names <= {"result.nc"}, names)


@known_issue("promise-14")
def test_cf_time_axis_has_unit_of_time(model_directory, model_environment, make_job, tmp_path):
    compile_slab_plugin(model_directory)
    Client(environment=model_environment).run(
        "serial", make_job(**SLAB_JOB), "--output", tmp_path / "result.nc"
    )
    attributes = xarray.load_dataset(tmp_path / "result.nc", decode_times=False)["time"].attrs
    assert_promise(attributes.get("axis") != "T" or " since " in attributes["units"], attributes)
