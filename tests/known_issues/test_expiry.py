"""Runs that expire too late or too early."""

import signal
import time

from faults import restart_with_clock, set_clock_offset
from test_record_maintenance import (
    DAY_S,
    complete_runs_with_steppable_clocks,
    submit_runs,
    wait_until_idle,
)

from .support import HEARTBEAT_OPTIONS, assert_promise, known_issue, send_until_acknowledged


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


@known_issue("loss-6", is_race=True)
def test_clocks_that_alternate_within_one_confirmation_expire_no_run(start_cluster):
    cluster = start_cluster(3)
    run_ids = complete_runs_with_steppable_clocks(cluster, retention_days=1)
    for index in (1, 2):
        cluster.signal_node(index, signal.SIGSTOP)
    for fast_index, resumed_index, duration_s in [(0, 0, 1.3), (2, 2, 0.4), (0, 1, 5)]:
        set_clock_offset(cluster, fast_index, 2 * DAY_S)
        cluster.signal_node(resumed_index, signal.SIGCONT)
        time.sleep(duration_s)
        set_clock_offset(cluster, fast_index, 0)
    runs = send_until_acknowledged(cluster, 0, "GET", "/v1/runs")["runs"]
    assert_promise(len(runs) == len(run_ids), f"run_count={len(runs)}")
