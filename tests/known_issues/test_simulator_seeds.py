"""Bugs that only a seed of the simulator has shown."""

import subprocess

from support.harness import BUILD_DIRECTORY
from support.scenarios import assert_promise, known_issue


def check_seed(seed, known_violation):
    simulator_path = BUILD_DIRECTORY / "test_bin/parareal-simulate"
    command = [simulator_path, "seeds", f"--first={seed}", "--count=1"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    output = process.stdout + process.stderr
    assert process.returncode == 0 or known_violation in output, output
    assert_promise(process.returncode == 0, output)


@known_issue("hang-42")
def test_long_solve_ends_beside_a_node_whose_workers_die():
    check_seed(55003599, "is stuck at accepted_count")


@known_issue("hang-43")
def test_run_is_available_with_one_of_eight_nodes_cut_off():
    check_seed(97007992, "is never answered")
