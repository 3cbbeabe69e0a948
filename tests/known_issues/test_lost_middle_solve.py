"""A middle solve covers a whole segment in one task, which the loss of its node repeats."""

import os

from support.harness import wait_until
from support.model_builders import C_NODE_HEADER, SLAB_JOB, compile_slab_plugin
from support.scenarios import HEARTBEAT_OPTIONS, assert_promise, known_issue

SLICE_STEP_COUNT = 10
SLICE_COUNT = 64
SEGMENT_SLICE_COUNT = 16
MIDDLE_RELATIVE_COST = 0.5

CREATE_BODY = f"""
  info->coarse_solver_count = 2;
  info->coarse_solvers[0] = (PararealCoarseSolver){{"coarse", 0.01}};
  info->coarse_solvers[1] = (PararealCoarseSolver){{"middle", {MIDDLE_RELATIVE_COST}}};
  info->middle_solver_index = 1;
"""


def make_solver_header(directory):
    """The first middle solve that reaches the end of a whole segment hangs there."""
    return f"""{C_NODE_HEADER}
static int32_t advance_coarse(void* instance, int32_t solver_index, double* state,
                              int64_t first_step_index, int64_t step_count, double* work) {{
  static int64_t end_step_index, consecutive_step_count;
  *work = step_count * (solver_index ? {MIDDLE_RELATIVE_COST} : 0.01);
  if (solver_index) {{
    FILE* file = fopen("{directory}/middle.log", "a");
    fprintf(file, "%d %ld %ld %a\\n", get_node_id(), first_step_index, step_count, state[0]);
    fclose(file);
    if (first_step_index != end_step_index) consecutive_step_count = 0;
    consecutive_step_count += step_count;
    end_step_index = first_step_index + step_count;
    char node_pid[16];
    sprintf(node_pid, "%d", get_node_id());
    if (consecutive_step_count >= {SEGMENT_SLICE_COUNT * SLICE_STEP_COUNT} &&
        symlink(node_pid, "{directory}/node_pid") == 0)
      sleep(1000);
  }}
  state[0] += step_count * (solver_index ? 1 : 0.5);
  return 0;
}}
static int32_t get_error_bounds(void* instance, int64_t first_step_index, int64_t step_count,
                                double* lipschitz_bound, double* rounding_bound) {{
  *lipschitz_bound = 1;
  *rounding_bound = 1e-9;
  return 0;
}}
"""


@known_issue("promise-8")
def test_node_that_is_lost_in_a_middle_solve_costs_at_most_two_solves(
    start_cluster, model_directory, model_environment, tmp_path
):
    compile_slab_plugin(
        model_directory,
        create_body=CREATE_BODY,
        header=make_solver_header(tmp_path),
        members=".advance_coarse = advance_coarse, .get_error_bounds = get_error_bounds",
    )
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS, environment=model_environment)
    job = SLAB_JOB | {
        "steps": SLICE_COUNT * SLICE_STEP_COUNT,
        "slices": SLICE_COUNT,
        "tolerance": 1e-3,
        "scheme": {"segment_slices": SEGMENT_SLICE_COUNT, "middle_solver": "middle"},
    }
    run_id = cluster.submit_by_http(job)
    wait_until((tmp_path / "node_pid").is_symlink)
    lost_pid = os.readlink(tmp_path / "node_pid")
    lost_index = [str(node["pid"]) for node in cluster.nodes].index(lost_pid)
    cluster.kill_node(lost_index)
    cluster.wait_for_state(run_id, "complete", node_index=(lost_index + 1) % 3)

    records = [line.split() for line in (tmp_path / "middle.log").read_text().splitlines()]
    lost_calls = {tuple(call) for pid, *call in records if pid == lost_pid}
    repeated_calls = lost_calls & {tuple(call) for pid, *call in records if pid != lost_pid}
    repeated_step_count = sum(int(step_count) for _, step_count, _ in repeated_calls)
    fine_solve_count = MIDDLE_RELATIVE_COST * repeated_step_count / SLICE_STEP_COUNT
    assert_promise(fine_solve_count <= 2, f"the repeated work equals {fine_solve_count=}")
