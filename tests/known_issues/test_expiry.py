"""Runs that expire too late or too early."""

import time

import pytest
from support.faults import restart_with_clock, set_clock_offset
from support.run_records import DAY_S, submit_runs, wait_until_idle
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    assert_promise,
    known_issue,
    run_disabled_simulator_test,
    send_until_acknowledged,
)


@known_issue("promise-34", is_race=True)
def test_clocks_that_are_slow_in_turn_postpone_no_expiry(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    restart_with_clock(cluster, 1, -DAY_S)
    restart_with_clock(cluster, 2)
    submit_runs(cluster, retention_days=10 / DAY_S)
    wait_until_idle(cluster)
    set_clock_offset(cluster, 1, 0)
    set_clock_offset(cluster, 2, -DAY_S)
    time.sleep(20)  # A read would refresh the estimates of the clocks.
    runs = send_until_acknowledged(cluster, 0, "GET", "/v1/runs")["runs"]
    assert_promise(not runs, f"run_count={len(runs)}")


@known_issue("promise-34")
@pytest.mark.parametrize(
    "fault",
    [
        "SuspensionOfAllHosts",
        "StartWithSlowClocks",
        "SlowHolderAfterARestart",
        "AbsentHolderAfterARestart",
    ],
)
def test_unproven_retention_period_postpones_no_expiry(fault):
    run_disabled_simulator_test(
        f"SmallGroupExpiryTest.DISABLED_{fault}PostponesNoExpiry", "a run has expired late"
    )


@known_issue("loss-6")
def test_three_of_seven_nodes_that_start_with_fast_clocks_expire_no_run():
    run_disabled_simulator_test(
        "SmallGroupExpiryTest.DISABLED_ThreeOfSevenNodesThatStartWithFastClocksExpireNoRun",
        "a run has expired early",
    )


@known_issue("loss-6")
def test_restart_of_all_nodes_after_slow_clocks_at_the_end_expires_no_run():
    run_disabled_simulator_test(
        "SmallGroupExpiryTest.DISABLED_RestartOfAllNodesAfterSlowClocksAtTheEndExpiresNoRun",
        "a run has expired early",
    )
