"""What a worker inherits from its node."""

from support.model_builders import SLAB_JOB, compile_slab_plugin


def test_worker_inherits_no_credential_and_no_metadata_descriptor(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    report_path = tmp_path / "report"
    command = f"cd /proc/$PPID; (cat environ cmdline; readlink fd/*) >> {report_path}"
    compile_slab_plugin(model_directory, f'if (system("{command}") < 0) return 1;')
    cluster = start_cluster(2, environment=model_environment)
    cluster.complete_run(make_job(**SLAB_JOB))
    report = report_path.read_text(errors="replace")
    assert "slab.so" in report
    assert "socket:" in report
    key_path = cluster.directory / "cluster.key"
    secrets = [cluster.get_token(), key_path.read_text().splitlines()[1]]
    paths = [str(key_path), str(cluster.directory / "token"), "metadata.sqlite"]
    assert [text for text in secrets + paths if text in report] == []
