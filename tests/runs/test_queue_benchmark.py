"""benchmarks/queue_night, on a night of a few seconds."""

import json
import subprocess

from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S


def test_small_queue_night_completes_and_recovers():
    options = "--runs 40 --mean-run-s 0.1 --max-slices 8 --slots 1 --probe-s 0.3 --verify 2"
    command = [REPOSITORY / "benchmarks" / "queue_night", *options.split(), "--restart"]
    process = subprocess.run(
        [*command, "--executable", BINARY_DIRECTORY / "parareal"],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
        check=False,
    )
    assert process.returncode == 0, process.stderr
    phases = {result["phase"]: result for result in map(json.loads, process.stdout.splitlines())}
    assert phases["admission"]["run_count"] == 43
    assert phases["night"]["ratio"] > 1
    assert phases["night"]["verified_count"] >= 2
    assert phases["recovery"]["stored_count"] == 45
