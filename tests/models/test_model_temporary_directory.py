"""The private TMPDIR of a worker must leave enough bytes for the path of a Unix socket."""

import tempfile

from support.model_builders import SLAB_JOB, write_slab_python_model


def test_model_starts_a_process_manager_under_tmpdir_of_44_characters(
    start_cluster, model_environment, model_directory, make_job
):
    init_body = "import multiprocessing; multiprocessing.Manager().shutdown()"
    write_slab_python_model(model_directory, init_body=init_body)
    with tempfile.TemporaryDirectory(dir="/tmp", prefix="x" * 31) as directory:
        cluster = start_cluster(2, environment=model_environment | {"TMPDIR": directory})
        process = cluster.run("submit", make_job(**SLAB_JOB), exit_code=None)
        cluster.stop_nodes()
    assert process.returncode == 0, process.stderr
