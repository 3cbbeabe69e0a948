"""A simulated cluster in which every message is late."""

from support.scenarios import known_issue, run_disabled_simulator_test


@known_issue("hang-22")
def test_uniform_delay_adds_few_probes_and_connections():
    run_disabled_simulator_test("OverloadTest.*")
