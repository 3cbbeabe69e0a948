"""An error after a result's files have got their names."""

from support.scenarios import assert_promise, known_issue
from support.system_call_faults import run_traced


@known_issue("promise-16")
def test_failed_fsync_of_directory_leaves_no_file(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job())
    arguments = ["--config", cluster.config_path, "fetch", run_id, "--output", "a.nc"]
    process, _ = run_traced(tmp_path, "inject=fsync:error=EIO:when=2", *arguments)
    assert process.returncode == 2
    assert_promise(not (tmp_path / "a.nc").exists(), "the failed fetch left a.nc")
