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


@known_issue("loss-37")
def test_removal_awaits_a_slice_whose_copies_are_all_corrupt():
    check_seed(52000499, "retires the last copy")


@known_issue("hang-50")
def test_requested_removal_ends():
    check_seed(52002964, "does not see n1 as NODE_MODE_REMOVED")


@known_issue("promise-70")
def test_saved_slice_with_copies_is_not_solved_again():
    check_seed(52001397, "repeated work")
