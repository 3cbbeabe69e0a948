"""Errors of network file systems, which strace injects into the command line's system calls."""

import subprocess

from harness import BINARY_DIRECTORY, TIMEOUT_S


def run_traced(directory, expression, *arguments):
    """Returns the process and the lines of its trace."""
    trace_path = directory / "trace"
    strace = [
        "strace",
        "-y",
        "-o",
        trace_path,
        "-E",
        "ASAN_OPTIONS=detect_leaks=0",
        "-e",
        expression,
    ]
    command = [*strace, BINARY_DIRECTORY / "parareal", *arguments]
    process = subprocess.run(
        command, cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
    )
    return process, trace_path.read_text().splitlines()


def test_output_needs_no_file_lock(make_job, tmp_path):
    process, _ = run_traced(
        tmp_path, "inject=flock:error=ENOLCK", "serial", make_job(), "--output", "a.nc"
    )
    assert process.returncode == 0, process.stderr


def test_only_a_directory_may_lack_fsync(make_job, tmp_path):
    for call_number, is_directory in [(1, False), (2, True)]:
        expression = f"inject=fsync:error=EINVAL:when={call_number}"
        process, lines = run_traced(tmp_path, expression, "serial", make_job(), "--output", "a.nc")
        assert any("INJECTED" in line for line in lines)
        assert (process.returncode == 0) == (tmp_path / "a.nc").exists() == is_directory


def test_write_error_in_close_names_the_file(tmp_path):
    arguments = ["cluster", "init", "a.example", "b.example", "--directory"]
    _, lines = run_traced(tmp_path, "close", *arguments, "first")
    call_number = 1 + next(index for index, line in enumerate(lines) if "first/token" in line)
    expression = f"inject=close:error=EDQUOT:when={call_number}"
    process, _ = run_traced(tmp_path, expression, *arguments, "second")
    assert process.returncode != 0
    assert "second/token" in process.stderr
