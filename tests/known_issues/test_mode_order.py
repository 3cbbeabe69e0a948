"""Both sides of a partition acknowledge changes of one node's mode."""

from support.scenarios import known_issue, run_disabled_simulator_test


@known_issue("promise-95")
def test_minority_with_new_nodes_undoes_no_later_change() -> None:
    run_disabled_simulator_test("ModeOrderTest.*UndoesNoLaterChange", "final_mode")
