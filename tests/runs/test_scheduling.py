"""Runs get their slots and end, whatever gangs and other runs do."""

import time

from support.harness import poll_until, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import (
    FINAL_STATES,
    TINY_JOB,
    assert_run_completes,
    submit_to_node,
)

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
    assert status["state"] == "complete", status.get("error")


def test_tiny_run_does_not_wait_for_the_part_of_a_gang(start_cluster):
    """The first part of the gang, of 16 steps, takes 96 s."""
    cluster = start_cluster(3)
    cost = {"mode": "sleep", "step_cost_us": 18e6}
    job = {"steps": 200, "slices": 1, "model": {"grid": [12, 8, 4]}, "cost": cost}
    gang_run_id = submit_to_node(cluster, 0, job, "gang")
    wait_until(lambda: cluster.get_status(gang_run_id).get("gang_size") == 3)
    time.sleep(5)  # A task that has just started is restarted at once.
    assert_run_completes(cluster, submit_to_node(cluster, 0, TINY_JOB))


def test_unsplit_urgent_run_leaves_its_idle_slots_to_other_runs(start_cluster):
    """The scheme of the urgent run predicts many open tasks, but it has few."""
    cluster = start_cluster(5, "--solve-slots", 2)
    urgent_job = {
        "steps": 256000,
        "slices": 256,
        "tolerance": 1e-9,
        "priority": "urgent",
        "model": {"name": "cooling", "rate": 1e-3},
        "cost": {"mode": "sleep", "step_cost_us": 10000},
    }
    cluster.wait_for_slices(submit_to_node(cluster, 0, urgent_job, "urgent"), 1)
    cost = {"mode": "sleep", "step_cost_us": 5000}
    job = {"steps": 800, "slices": 8, "tolerance": 0, "model": {"grid": [32, 24, 6]}, "cost": cost}
    run_id = submit_to_node(cluster, 0, job)
    has_progress = poll_until(lambda: cluster.get_status(run_id).get("accepted_count"), 15)
    assert has_progress, "the run of normal priority has no slice"
