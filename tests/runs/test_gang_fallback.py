"""A slice is solved unsplit if its gang cannot work, and only then."""

import shutil

from support.harness import REPOSITORY, TIMEOUT_S, wait_until
from support.model_builders import compile_library

# Slice 1 takes 25 s on a gang. Unsplit, it never passes the two steps of the layout's check.
SLOW_SLICE_SOURCE = """
#define parareal_get_model get_lorenz96_model
#include "lorenz96.c"
#undef parareal_get_model
#include <unistd.h>

static int32_t advance_slow_tile(void* self, const PararealGang* gang, int32_t solver_index,
                                 double* state, int64_t first_index, int64_t count, double* work) {
  const PararealTile* tile = gang ? &gang->tiles[gang->member_index] : NULL;
  const int size = tile ? (int)(tile->end[1] - tile->begin[1]) : variable_count;
  for (int64_t index = first_index; index < first_index + count; ++index) {
    const int is_slow = index >= 102 && index < 200;
    if (is_slow && size == variable_count) pause();
    usleep(is_slow ? 250000 : 2000 * size / variable_count);
    if (take_step(gang, state, size) != 0) return 1;
  }
  return 0;
}

static int32_t advance_slow_state(void* self, double* state, int64_t first_index, int64_t count) {
  return advance_slow_tile(self, NULL, PARAREAL_FINE_SOLVER_INDEX, state, first_index, count, NULL);
}

const PararealModel* parareal_get_model(void) {
  static PararealModel model;
  model = *get_lorenz96_model();
  model.advance_tile = advance_slow_tile;
  model.advance_fine = advance_slow_state;
  return &model;
}
"""


def test_run_completes_although_no_member_can_start(start_cluster, client, tmp_path):
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250)
    # Only the workers read the certificate again, and it no longer matches the key.
    client.run("cluster", "init", "other", "--directory", tmp_path)
    shutil.copy(tmp_path / "cluster.crt", cluster.directory)
    job = {"steps": 1600, "slices": 16, "tolerance": 0, "model": {"grid": [48, 48, 4]}}
    run_id = cluster.submit_by_http(job | {"cost": {"mode": "sleep", "step_cost_us": 2000}})
    wait_until(lambda: cluster.get_status(run_id).get("state") == "complete", TIMEOUT_S)


def test_one_tile_may_hold_all_float32_diagnostics(start_cluster):
    cluster = start_cluster(3, "--solve-slots", 1)
    job = {"steps": 17200, "slices": 2, "tolerance": 0, "model": {"grid": [64, 64, 8]}}
    region = {"x_index": [2, 17], "y_index": [2, 17]}
    job["output"] = {"snapshots": 1, "precision": "float32", "region": region}
    run_id = cluster.submit_by_http(job | {"cost": {"mode": "sleep", "step_cost_us": 1000}})
    cluster.run("wait", run_id)
    assert not any("a frame has size_bytes" in cluster.read_log(index) for index in range(3))


def test_gang_on_one_node_continues_after_its_slice_has_stalled(
    start_cluster, model_directory, model_environment
):
    options = ["-ffp-contract=off", f"-I{REPOSITORY}/models/lorenz96"]
    compile_library(model_directory / "lorenz96.so", SLOW_SLICE_SOURCE, *options)
    options = ["--solve-slots", 4, "--heartbeat-interval-ms", 250]  # A stall takes 15 s.
    cluster = start_cluster(3, *options, environment=model_environment)
    job = {"steps": 300, "slices": 3, "max_gang_size": 2, "output": {"means": 50, "sampling": 10}}
    run_id = cluster.submit_by_http(job | {"model": {"name": "lorenz96", "variables": 512}})
    wait_until(lambda: cluster.get_status(run_id).get("state") == "complete", timeout_s=100)
