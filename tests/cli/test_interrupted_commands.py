"""Commands that receive a signal, or whose output directory appears while they solve."""

import contextlib
import fcntl
import os
import signal
from pathlib import Path

import pytest
from support.harness import Client, wait_until
from support.model_builders import SLAB_JOB, compile_library, compile_slab_plugin
from support.scenarios import TINY_JOB, has_exited, start_command
from support.system_call_faults import run_traced


@pytest.fixture
def start_paused_solve(model_directory, model_environment, make_job, tmp_path):
    """Starts `serial`, and returns once it solves. The solve waits for the file "resumed"."""
    fine_body = f"""fclose(fopen("{tmp_path}/solving", "w"));
                    while (access("{tmp_path}/resumed", F_OK) != 0) usleep(10000);"""
    compile_slab_plugin(model_directory, fine_body)
    client = Client(environment=model_environment | {"TMPDIR": tmp_path})
    with contextlib.ExitStack() as stack:
        inherited_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)  # nohup ignores it.
        stack.callback(signal.signal, signal.SIGHUP, inherited_handler)

        def start_solve(*options):
            process = stack.enter_context(
                start_command(client, "serial", make_job(**SLAB_JOB), *options)
            )
            wait_until((tmp_path / "solving").exists)
            (tmp_path / "solving").unlink()
            return process

        yield start_solve


def test_concurrent_commands_write_into_one_new_directory(start_paused_solve, tmp_path):
    processes = [start_paused_solve("--step", step, "--raw", tmp_path / "raw") for step in (3, 5)]
    (tmp_path / "resumed").touch()
    errors = [process.communicate()[1] for process in processes]
    assert [process.returncode for process in processes] == [0, 0], errors
    assert len(list((tmp_path / "raw").iterdir())) == 2


@pytest.mark.parametrize("is_new", [False, True])
def test_series_is_not_mixed_with_a_concurrent_longer_one(start_paused_solve, tmp_path, is_new):
    if not is_new:
        (tmp_path / "raw").mkdir()
    process = start_paused_solve("--raw", tmp_path / "raw")
    (tmp_path / "raw").mkdir(exist_ok=True)
    (tmp_path / "raw" / "slice_4000.f64").touch()
    (tmp_path / "resumed").touch()
    assert "slice_4000.f64" in process.communicate()[1]
    assert process.returncode == 2
    assert len(list((tmp_path / "raw").iterdir())) == 1


def test_sighup_leaves_no_temporary_output(start_paused_solve, tmp_path):
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    process = start_paused_solve("--output", output_directory / "result.nc")
    process.send_signal(signal.SIGHUP)
    (tmp_path / "resumed").touch()
    process.wait()
    assert {path.name for path in output_directory.iterdir()} <= {"result.nc"}


def test_sighup_ends_a_long_solve(start_paused_solve, tmp_path):
    process = start_paused_solve("--raw", tmp_path / "raw")
    process.send_signal(signal.SIGHUP)
    assert process.wait(timeout=30) < 0


def test_sigterm_ends_serial_solve_of_one_step(
    model_directory, model_environment, make_job, tmp_path
):
    fine_body = f'fclose(fopen("{tmp_path}/solving", "w")); while (step_count--) usleep(10000);'
    compile_slab_plugin(model_directory, fine_body)
    job_path = make_job(**SLAB_JOB | {"steps": 40000, "slices": 4000})
    client = Client(environment=model_environment | {"TMPDIR": tmp_path})
    with start_command(
        client, "serial", job_path, "--step", 40000, "--raw", tmp_path / "raw"
    ) as process:
        wait_until((tmp_path / "solving").exists)
        process.terminate()
        assert process.wait(timeout=5) == -signal.SIGTERM


def test_model_waits_for_its_child_although_sigchld_was_ignored(
    model_directory, model_environment, make_job, tmp_path
):
    compile_slab_plugin(model_directory, 'if (system("true") != 0) return 1;')
    Client(environment=model_environment).run(
        "serial",
        make_job(**SLAB_JOB),
        "--raw",
        tmp_path / "raw",
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
    )
    assert len(list((tmp_path / "raw").iterdir())) == SLAB_JOB["slices"]


@pytest.mark.parametrize("command", [["serial"], ["run", "--in-process"]], ids=["serial", "run"])
@pytest.mark.parametrize("statement", ["abort()", "exit(0)"])
def test_model_that_dies_leaves_no_temporary_output(
    model_directory, model_environment, make_job, tmp_path, command, statement
):
    compile_slab_plugin(model_directory, f"if (first_step_index == 6) {statement};")
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    options = ["--output", output_directory / "result.nc", "--raw", output_directory / "raw"]
    process = Client(environment=model_environment).run(
        *command, make_job(**SLAB_JOB), *options, exit_code=None
    )
    assert "the model died" in process.stderr or "the model exited" in process.stderr
    # The slices before the failure. `run` takes both paths as directories.
    is_serial = command == ["serial"]
    raw_directory = Path("raw/partial" if is_serial else "raw/job-0/partial")
    expected_files = {
        Path("result.partial.nc" if is_serial else "result.nc/job-0.partial.nc"),
        raw_directory / "PARTIAL",
        *(raw_directory / f"slice_{index:05}.f64" for index in range(3)),
    }
    expected_directories = {parent for path in expected_files for parent in path.parents[:-1]}
    paths = {path.relative_to(output_directory) for path in output_directory.rglob("*")}
    assert paths == expected_files | expected_directories
    assert all((output_directory / path).is_file() for path in expected_files)


def test_lock_of_the_caller_does_not_block_raw_output(client, make_job, tmp_path):
    descriptor = os.open(tmp_path, os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        client.run("serial", make_job(), "--step", 1, "--raw", tmp_path)
    finally:
        os.close(descriptor)
    assert len(list(tmp_path.glob("*.f64"))) == 1


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("is_plugin", [False, True])
def test_signal_within_a_long_solve_leaves_no_temporary_output(
    start_paused_solve, client, make_job, tmp_path, signal_number, is_plugin
):
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    (output_directory / "result.nc").write_text("an earlier result")
    options = ["--output", output_directory / "result.nc", "--raw", output_directory / "raw"]
    with contextlib.ExitStack() as stack:
        if is_plugin:
            process = start_paused_solve(*options)
        else:
            job_path = make_job(**TINY_JOB | {"steps": 10**9})
            process = stack.enter_context(start_command(client, "serial", job_path, *options))
            wait_until(
                lambda: any(path.stat().st_size for path in output_directory.glob("result*.tmp"))
            )
        (staging_directory,) = output_directory.glob(".parareal*")
        (staging_directory / "slice_00000.f64").touch()
        process.send_signal(signal_number)
        while signal_number != signal.SIGHUP and not has_exited(process, 0.5):
            process.send_signal(signal_number)
        assert process.wait(timeout=30) != 0
    assert [path.name for path in output_directory.iterdir()] == ["result.nc"]
    assert (output_directory / "result.nc").read_text() == "an earlier result"


def test_fatal_signal_during_creation_of_netcdf_file_removes_it(make_job, tmp_path):
    # The second signal is fatal. Both arrive in nc_create, when the file exists.
    source = """
#include <signal.h>
int nc_create(const char* path, int mode, int* file_id) {
  raise(SIGINT);
  raise(SIGINT);
  return -1;
}
"""
    compile_library(library_path := tmp_path / "libinterrupt.so", source)
    (output_directory := tmp_path / "results").mkdir()
    arguments = ["serial", make_job(**TINY_JOB), "--output", output_directory / "result.nc"]
    process = Client(environment={"LD_PRELOAD": library_path}).run(*arguments, exit_code=None)
    assert process.returncode == -signal.SIGINT
    assert list(output_directory.iterdir()) == []


def test_fatal_signal_during_write_of_partial_label_leaves_no_temporary_file(make_job, tmp_path):
    # The second signal is fatal. Both arrive in the fsync of the label's temporary file.
    source = """
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fsync(int descriptor) {
  char link_path[64], path[4096] = {0};
  sprintf(link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, sizeof(path) - 1) > 0 && strstr(path, "/PARTIAL.")) {
    raise(SIGTERM);
    raise(SIGTERM);
  }
  return 0;
}
"""
    compile_library(library_path := tmp_path / "libinterrupt.so", source)
    (output_directory := tmp_path / "raw").mkdir()
    arguments = ["serial", make_job(**TINY_JOB), "--raw", output_directory]
    process = Client(environment={"LD_PRELOAD": library_path}).run(*arguments, exit_code=None)
    assert process.returncode == -signal.SIGTERM
    assert list(output_directory.iterdir()) == []


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
def test_sigkill_leaves_no_temporary_output(start_paused_solve, tmp_path, send_signal):
    output_directory = tmp_path / "results"
    output_directory.mkdir()
    path = output_directory / "result.nc"
    path.write_text("an earlier result")
    process = start_paused_solve("--output", path, "--raw", output_directory / "raw")
    assert len(list(output_directory.glob("*.tmp"))) == 2
    send_signal(process.pid, signal.SIGKILL)
    wait_until(lambda: list(output_directory.iterdir()) == [path])
    assert path.read_text() == "an earlier result"


def test_sigkill_leaves_no_replaced_zarr_result(client, make_job, tmp_path):
    path = tmp_path / "results/a.zarr"
    path.parent.mkdir()
    arguments = ["serial", make_job(**TINY_JOB), "--output", path]
    client.run(*arguments)
    _, trace = run_traced(tmp_path, "inject=unlinkat:signal=KILL:when=1", *arguments)
    assert any("unlinkat" in line and ".tmp" in line for line in trace)
    wait_until(lambda: list(path.parent.iterdir()) == [path])
