"""Runs end, and release their workers, whatever their model or the other runs do."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.harness import REPOSITORY, TIMEOUT_S, wait_until
from support.model_builders import SLAB_JOB, compile_library, compile_slab_plugin

MAX_IDLE_WORKERS_PER_SLOT = 12
FAILING_TILE_SOURCE = """
#define parareal_get_model get_plume_model
#include "plume_adapter.c"
#undef parareal_get_model

static int32_t fail_tile(void* self, const PararealGang* gang, int32_t solver_index, double* state,
                         int64_t first_step_index, int64_t step_count, double* work) {
  return 1;
}

const PararealModel* parareal_get_model(void) {
  static PararealModel model;
  model = *get_plume_model();
  model.advance_tile = fail_tile;
  return &model;
}
"""


def set_slot_counts(cluster, slot_counts):
    cluster.stop_nodes()
    for index, slot_count in enumerate(slot_counts):
        cluster.configure_node(index, solve_slots=slot_count)
    cluster.start_nodes()


def count_child_processes(pid):
    child_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            child_count += f"\nPPid:\t{pid}\n" in (path / "status").read_text(errors="replace")
    return child_count


def wait_for_ended_runs(cluster):
    def list_runs_if_ended():
        runs = cluster.read_json("list")["runs"]
        return all(run["state"] in ("complete", "failed") for run in runs) and runs

    return wait_until(list_runs_if_ended, TIMEOUT_S)


def test_gang_drivers_return_to_the_worker_pool(start_cluster):
    cluster = start_cluster(2, "--solve-slots", 1)
    job = {"steps": 40, "slices": 2, "model": {"grid": [48, 40, 6]}}
    for _ in range(3 * MAX_IDLE_WORKERS_PER_SLOT):
        cluster.wait_for_state(cluster.submit_by_http(job), "complete")
    pids = [node["pid"] for node in cluster.nodes]
    wait_until(lambda: max(map(count_child_processes, pids)) <= MAX_IDLE_WORKERS_PER_SLOT)


@pytest.mark.parametrize("slot_counts", [(1, 1), (1, 1, 1), (2, 2, 1), (2, 2, 1, 1, 1)], ids=str)
def test_every_run_of_a_crashing_model_fails(
    start_cluster, model_directory, model_environment, slot_counts
):
    compile_slab_plugin(model_directory, "abort();")
    cluster = start_cluster(len(slot_counts), environment=model_environment)
    set_slot_counts(cluster, slot_counts)
    for _ in range(3):
        for _ in range(3):
            cluster.submit_by_http(SLAB_JOB | {"slots_per_solve": slot_counts[0]})
        assert {run["error"]["code"] for run in wait_for_ended_runs(cluster)} == {"worker_failure"}


def test_more_runs_fail_than_a_node_lists_declines(
    start_cluster, model_directory, model_environment, tmp_path
):
    release_path = tmp_path / "release"
    compile_slab_plugin(
        model_directory,
        fine_body=f'while (step_count == 777 && access("{release_path}", F_OK)) usleep(10000);',
        create_body=f"""if (config->get_boolean(config, "is_refused", 0) &&
                            access("{release_path}", F_OK) == 0) return 1;""",
    )
    cluster = start_cluster(4, environment=model_environment)
    first_id = cluster.submit_by_http(SLAB_JOB | {"steps": 777, "slices": 1})
    job = SLAB_JOB | {"first_step": 777, "predecessor_run_id": first_id, "awaits_predecessor": True}
    job["model"] = {"name": "slab", "is_refused": True}
    with ThreadPoolExecutor(4) as pool:
        run_ids = list(pool.map(cluster.submit_by_http, [job] * 250))
    release_path.touch()
    codes = [run["error"]["code"] for run in wait_for_ended_runs(cluster) if "error" in run]
    assert codes == ["invalid_continuation"] * len(run_ids)


def test_wide_solve_stays_off_nodes_with_fewer_slots(start_cluster):
    cluster = start_cluster(5)
    set_slot_counts(cluster, (4, 1, 1, 1, 1))
    job = {"steps": 24000, "slices": 24, "model": {"name": "cooling"}}
    job["cost"] = {"mode": "sleep", "step_cost_us": 300}
    for slot_count in (4, 1, 1, 1):
        cluster.submit_by_http(job | {"slots_per_solve": slot_count})
    assert [run["state"] for run in wait_for_ended_runs(cluster)] == ["complete"] * 4


def test_split_errors_of_two_slices_are_each_solved_unsplit(
    start_cluster, model_directory, model_environment
):
    sources = REPOSITORY / "models/plume"
    options = [f"-I{sources}", sources / "plume_solver.c", "-lm"]
    compile_library(model_directory / "plume.so", FAILING_TILE_SOURCE, *options)
    options = ["--solve-slots", 4, "--heartbeat-interval-ms", 250]
    cluster = start_cluster(4, *options, environment=model_environment)
    job = {"steps": 400, "slices": 4, "tolerance": 1e-6, "scheme": {"method": "windowed"}}
    job["model"] = {"name": "plume", "grid": [16, 16, 2], "dt_s": 500}
    cluster.submit_by_http(job | {"cost": {"mode": "sleep", "step_cost_us": 40000}})
    assert [run["state"] for run in wait_for_ended_runs(cluster)] == ["complete"]
    failure_count = sum(cluster.read_log(index).count("gang failed") for index in range(4))
    assert 0 < failure_count <= 4 * job["slices"]


@pytest.mark.parametrize("ending", ["_exit(1);", "return 1;"])
def test_run_error_has_the_output_of_the_model(
    start_cluster, model_directory, model_environment, ending
):
    compile_slab_plugin(model_directory, f'fputs("cannot open forcing.dat", stdout); {ending}')
    cluster = start_cluster(3, environment=model_environment)
    for step_count in range(1, 9):  # Each problem gets new workers.
        run_id = cluster.submit_by_http(SLAB_JOB | {"steps": step_count, "slices": 1})
        assert "forcing.dat" in cluster.wait_for_state(run_id, "failed")["error"]["message"]


def test_crashing_run_fails_although_one_node_cannot_start_it(
    start_cluster, model_directory, model_environment, tmp_path
):
    compile_slab_plugin(model_directory, "if (first_step_index > 0) abort();")
    cluster = start_cluster(3, environment=model_environment)
    cluster.kill_node(2)
    cluster.start_node(2, {"TMPDIR": tmp_path / "absent"})
    cluster.wait_until_connected()
    cluster.submit_by_http(SLAB_JOB)
    assert [run["error"]["code"] for run in wait_for_ended_runs(cluster)] == ["worker_failure"]
