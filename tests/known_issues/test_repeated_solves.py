"""Saved slices that are solved again."""

from support.scenarios import known_issue, run_disabled_simulator_test


@known_issue("promise-72")
def test_node_with_space_again_solves_no_saved_slice() -> None:
    run_disabled_simulator_test("FullDiskTest.*NodeWithSpaceAgain*", "saved_solve_count")
