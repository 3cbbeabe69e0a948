"""`retention_days` counts elapsed time, whatever the wall clocks show."""

import signal
import time

from support.faults import restart_with_clock, set_clock_offset
from support.harness import poll_until, wait_until
from support.model_builders import SLAB_JOB
from support.run_records import DAY_S, submit_runs, wait_until_idle
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    compile_waiting_plugin,
    send_until_acknowledged,
)

PAUSE_DURATION_S = 12
RETENTION_PERIOD_S = 15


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
    assert runs == []


def test_restart_of_all_nodes_with_fast_clocks_expires_no_run(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_ids = submit_runs(cluster, retention_days=7)
    for run_id in run_ids:
        cluster.wait_for_state(run_id, "complete")
    for index in range(3):
        restart_with_clock(cluster, index, 8 * DAY_S)

    def has_expired_run():
        paths = (f"/v1/runs/{run_id}" for run_id in run_ids)
        return any(cluster.send_request(0, "GET", path).status == 404 for path in paths)

    assert not poll_until(has_expired_run, 5)


def test_holder_that_was_paused_at_the_end_postpones_no_expiry(
    start_cluster, model_directory, model_environment, tmp_path
):
    compile_waiting_plugin(model_directory, tmp_path / "resume", first_step_index=6)
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=model_environment)
    run_id = cluster.submit_by_http(SLAB_JOB | {"retention_days": RETENTION_PERIOD_S / DAY_S})
    cluster.make_client(2).wait_for_slices(run_id, 3)
    cluster.signal_node(2, signal.SIGSTOP)
    (tmp_path / "resume").touch()
    cluster.wait_for_state(run_id, "complete")
    expiry_time = time.monotonic() + RETENTION_PERIOD_S
    cluster.kill_node(1)  # The majority of clocks now includes that of the paused holder.
    time.sleep(PAUSE_DURATION_S)
    cluster.signal_node(2, signal.SIGCONT)

    def is_expired():
        return cluster.send_request(0, "GET", f"/v1/runs/{run_id}").status == 404

    wait_until(is_expired)
    delay_s = time.monotonic() - expiry_time
    assert delay_s < PAUSE_DURATION_S / 2, f"the run expired with {delay_s=:.1f}"
