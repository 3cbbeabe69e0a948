"""The text that the clients make of a log's entries."""

import parareal
from support.harness import wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin

# The pause exceeds the interval at which a node sends an incomplete line.
STEP_BODY = r"""
if (first_step_index == 0 && step_count == 8) {
  fputs("residual 3.1\xe2\x82", stdout), fflush(stdout), usleep(1200000);
  puts("\xac e+08 \xc2\x9b" "2J\x7f"), fflush(stdout), usleep(700000);
  for (int index = 0; index < 20000; ++index) printf("line %06d ...............\n", index);
  fflush(stdout);
}
"""


def test_logs_have_whole_lines_marked_gaps_and_no_control_characters(cluster, make_job, tmp_path):
    compile_slab_plugin(tmp_path, STEP_BODY)
    keys = {"steps": 8, "slices": 1, "model": {"source": str(tmp_path / "slab.so")}}
    run_id = cluster.complete_run(make_job(**SLAB_JOB | keys))
    wait_until(lambda: "line 019999" in cluster.run("logs", run_id).stdout)
    assert "residual 3.1€ e+08 ?2J?\n" in cluster.run("logs", run_id).stdout
    assert (
        " bytes omitted]\nline" in parareal.Client(cluster.config_path).get_run(run_id).read_logs()
    )
