"""A split model's rounding mode does not apply within the gang's functions."""

from support.harness import Client
from support.model_builders import SLAB_JOB, compile_slab_plugin

TILE_SOURCE = """
#include <fenv.h>

static int32_t write_zeros(void* instance, double* state) {
  for (int index = 0; index < 144; ++index) state[index] = 0;
  return 0;
}

static int32_t advance_tile(void* instance, const PararealGang* gang, int32_t solver_index,
                            double* state, int64_t first_step_index, int64_t step_count,
                            double* work) {
  int64_t member_count = 1;
  return gang->reduce_integers(gang->host, PARAREAL_REDUCE_SUM, &member_count, 1) ||
         gang->report_work(gang->host, (double)step_count / gang->member_count) ||
         member_count != gang->member_count || fegetround() != FE_DOWNWARD;
}
"""


def test_model_that_rounds_downward_can_reduce(model_environment, model_directory, make_job):
    create_body = """
      fesetround(FE_DOWNWARD);
      info->value_count = 144;
      info->tiling = (PararealTiling){.shape = {1, 12, 12, 1}};"""
    compile_slab_plugin(
        model_directory,
        "",
        create_body,
        TILE_SOURCE,
        ".advance_tile = advance_tile, .write_initial_state = write_zeros",
    )
    job_path = make_job(**SLAB_JOB, splitting=True)
    process = Client(environment=model_environment).run("model", "check", job_path)
    assert "passed   tiles" in process.stdout
