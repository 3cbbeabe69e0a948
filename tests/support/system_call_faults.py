"""Runs the client with system call errors that strace injects."""

import subprocess

from support.harness import BINARY_DIRECTORY, TIMEOUT_S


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
