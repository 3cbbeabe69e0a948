"""A compute node's mode spreads by gossip alone."""

from support.scenarios import known_issue, run_disabled_simulator_test


@known_issue("promise-71")
def test_delayed_drain_does_not_undo_a_later_resume() -> None:
    run_disabled_simulator_test("ComputeNodeModeTest.*", "member->mode()")
