"""Clients wait for a node that answers probes while it validates their jobs."""

from concurrent import futures

import parareal
from support.harness import Client
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import start_command


def test_clients_wait_for_slow_validations(
    start_cluster, model_directory, model_environment, make_job
):
    """The plan exceeds the 120 s of other requests, and Python's submission runs meanwhile."""
    compile_slab_plugin(
        model_directory, create_body='sleep(config->get_number(config, "delay_s", 0, 0, 100));'
    )
    cluster = start_cluster(3, environment=model_environment)

    def make_slow_job(delay_s):
        return SLAB_JOB | {"model": {"name": "slab", "delay_s": delay_s}}

    python_client = parareal.Client(cluster.config_path, retry_timeout_s=0)
    with futures.ThreadPoolExecutor() as executor:
        submission = executor.submit(python_client.submit_job, make_slow_job(85), request_id="slow")
        job_paths = [make_job(**make_slow_job(delay_s)) for delay_s in (0, 31, 32)]
        with start_command(
            Client(cluster.config_path), "plan", *job_paths, "--retry-timeout", 0
        ) as process:
            error = process.communicate(timeout=400)[1]
        assert process.returncode == 0, error
        assert submission.result().run_id
