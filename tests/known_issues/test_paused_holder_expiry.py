"""A holder counts a run's retention period from the time at which it learned of the run's end."""

import signal
import time

from support.harness import wait_until
from support.model_builders import SLAB_JOB
from support.run_records import DAY_S
from support.scenarios import HEARTBEAT_OPTIONS, assert_promise, compile_waiting_plugin, known_issue

PAUSE_DURATION_S = 12
RETENTION_PERIOD_S = 15


@known_issue("promise-34")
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
    assert_promise(delay_s < PAUSE_DURATION_S / 2, f"the run expired with {delay_s=:.1f}")
