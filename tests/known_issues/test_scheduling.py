"""Runs that get no slot, solves that are repeated, and healthy gangs that fail."""

import pytest
from harness import poll_until
from model_builders import SLAB_JOB, compile_slab_plugin

from .support import FINAL_STATES, RECOVERY_TIMEOUT_S, assert_promise, known_issue, submit_to_node

# Each member sends 7 to the next one, which receives it after a reduction.
TILE_SOURCE = """
static int32_t advance_tile(void* instance, const PararealGang* gang, int32_t solver_index,
                            double* state, int64_t first_step_index, int64_t step_count,
                            double* work) {
  for (int64_t step_index = 0; step_index < step_count; ++step_index) {
    int64_t message = 7, maximum = 1;
    if (!gang || gang->member_count == 1) {
      state[1] += message;
      continue;
    }
    const int is_sender = gang->tiles[gang->member_index].begin[1] == 0;
    const int peer_index = 1 - gang->member_index;
    if ((is_sender && gang->send_message(gang->host, peer_index, &message, 8)) ||
        gang->reduce_integers(gang->host, PARAREAL_REDUCE_MAX, &maximum, 1) ||
        (!is_sender && gang->receive_message(gang->host, peer_index, &message, 8)) ||
        gang->report_work(gang->host, 0.5)) {
      return 1;
    }
    if (!is_sender) state[0] += message;
  }
  return 0;
}
"""


@known_issue("hang-17")
@pytest.mark.parametrize(
    "urgent_keys",
    [{"slots_per_solve": 4}, {"scheme": {"method": "windowed", "window": 2}}],
    ids=["wide", "window"],
)
def test_urgent_run_leaves_unusable_slots_to_other_runs(start_cluster, urgent_keys):
    cluster = start_cluster(5, "--solve-slots", 2)
    cluster.kill_node(0)
    cluster.configure_node(0, solve_slots=urgent_keys.get("slots_per_solve", 2))
    cluster.start_nodes()
    cost = {"mode": "sleep", "step_cost_us": 2500}
    urgent_job = {
        "steps": 256000,
        "slices": 256,
        "priority": "urgent",
        "model": {"name": "cooling"},
        "cost": cost,
    }
    cluster.wait_for_slices(submit_to_node(cluster, 0, urgent_job | urgent_keys, "urgent"), 1)
    job = {"steps": 1600, "slices": 8, "tolerance": 0, "model": {"grid": [32, 24, 6]}, "cost": cost}
    run_id = submit_to_node(cluster, 0, job)
    has_progress = poll_until(
        lambda: cluster.get_status(run_id).get("accepted_count"), RECOVERY_TIMEOUT_S
    )
    assert_promise(has_progress, "the run of normal priority has no slice")


@known_issue("promise-9")
def test_gang_message_may_be_received_after_reduction(
    start_cluster, model_directory, model_environment
):
    compile_slab_plugin(
        model_directory,
        header=TILE_SOURCE,
        create_body="info->tiling = (PararealTiling){.shape = {1, 1, 2, 1}};",
        fine_body="state[1] += 7 * step_count;",
        members=".advance_tile = advance_tile",
    )
    cluster = start_cluster(3, environment=model_environment)
    job = SLAB_JOB | {"steps": 120, "cost": {"mode": "sleep", "step_cost_us": 100000}}
    status = cluster.wait_for_state(submit_to_node(cluster, 0, job), *FINAL_STATES)
    assert_promise(status["state"] == "complete", status.get("error"))
