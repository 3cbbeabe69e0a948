"""Errors of network file systems, which strace injects into the command line's system calls."""

from support.system_call_faults import run_traced


def test_output_needs_no_file_lock(make_job, tmp_path):
    process, _ = run_traced(
        tmp_path, "inject=flock:error=ENOLCK", "serial", make_job(), "--output", "a.nc"
    )
    assert process.returncode == 0, process.stderr


def test_only_a_directory_may_lack_fsync(make_job, tmp_path):
    for call_number, is_directory in [(1, False), (2, True)]:
        expression = f"inject=fsync:error=EINVAL:when={call_number}"
        process, lines = run_traced(tmp_path, expression, "serial", make_job(), "--output", "a.nc")
        assert any("INJECTED" in line for line in lines)
        assert (process.returncode == 0) == (tmp_path / "a.nc").exists() == is_directory


def test_failed_write_of_any_netcdf_file_leaves_no_file(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job(output={"means": 100, "sampling": 1, "snapshots": 200}))
    arguments = ["--config", cluster.config_path, "fetch", run_id, "--output"]
    _, lines = run_traced(tmp_path, "fsync", *arguments, "a.nc")
    call_numbers = [index + 1 for index, line in enumerate(lines) if ".nc" in line]
    assert len(call_numbers) == 2
    (tmp_path / "results").mkdir()
    for call_number in call_numbers:
        expression = f"inject=fsync:error=EDQUOT:when={call_number}"
        process, _ = run_traced(tmp_path, expression, *arguments, "results/a.nc")
        assert process.returncode == 2
        assert list((tmp_path / "results").iterdir()) == []


def test_failed_write_of_raw_directory_leaves_no_netcdf_file(cluster, make_job, tmp_path):
    (tmp_path / "raw/PARTIAL").mkdir(parents=True)
    options = ["--output", tmp_path / "a.nc", "--raw", tmp_path / "raw"]
    cluster.run("fetch", cluster.complete_run(make_job()), *options, exit_code=2)
    assert [*tmp_path.glob("*.nc*"), *tmp_path.glob("raw/*.f64")] == []


def test_write_error_in_close_names_the_file(tmp_path):
    arguments = ["cluster", "init", "a.example", "b.example", "--directory"]
    _, lines = run_traced(tmp_path, "close", *arguments, "first")
    call_number = 1 + next(index for index, line in enumerate(lines) if "first/token" in line)
    expression = f"inject=close:error=EDQUOT:when={call_number}"
    process, _ = run_traced(tmp_path, expression, *arguments, "second")
    assert process.returncode != 0
    assert "second/token" in process.stderr
