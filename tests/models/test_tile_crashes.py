"""`model check` reports the crash of one member while the others wait for it."""

from support.harness import Client
from support.model_builders import SLAB_JOB, compile_slab_plugin

TILE_SOURCE = """
static int32_t write_zeros(void* instance, double* state) {
  for (int index = 0; index < 144; ++index) state[index] = 0;
  return 0;
}

static int32_t advance_tile(void* instance, const PararealGang* gang, int32_t solver_index,
                            double* state, int64_t first_step_index, int64_t step_count,
                            double* work) {
  if (gang->member_index == 1) _exit(17);
  int64_t member_count = 1;
  return gang->reduce_integers(gang->host, PARAREAL_REDUCE_SUM, &member_count, 1) ||
         gang->report_work(gang->host, (double)step_count / gang->member_count);
}
"""


def test_crash_of_a_member_fails_the_tile_check(model_environment, model_directory, make_job):
    create_body = """
      info->value_count = 144;
      info->tiling = (PararealTiling){.shape = {1, 12, 12, 1}};"""
    members = ".advance_tile = advance_tile, .write_initial_state = write_zeros"
    compile_slab_plugin(model_directory, "", create_body, TILE_SOURCE, members)
    job_path = make_job(**SLAB_JOB, splitting=True)
    process = Client(environment=model_environment).run("model", "check", job_path, exit_code=1)
    (line,) = (line for line in process.stdout.splitlines() if "failed   tiles" in line)
    assert "the model exited with code 17 in advance_tile" in line
