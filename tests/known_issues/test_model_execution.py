"""Models that are refused, crash, hang, or affect the service that runs them."""

import pytest
from support.harness import Client, read_state
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_slab_python_model
from support.scenarios import (
    assert_promise,
    known_issue,
)


@pytest.fixture
def start_model_cluster(start_cluster, model_environment):
    return lambda *options: start_cluster(3, *options, environment=model_environment)


@pytest.fixture
def client(model_environment):
    return Client(environment=model_environment)


@known_issue("hang-21")
def test_monthly_means_do_not_call_solver_at_every_step(
    client, model_directory, make_job, tmp_path
):
    log_path = tmp_path / "calls"
    fine_body = f'FILE* log = fopen("{log_path}", "a"); fputc(0, log); fclose(log);'
    compile_slab_plugin(model_directory, fine_body, create_body="info->step_duration_s = 3600;")
    step_count = 59 * 24
    job_path = make_job(**SLAB_JOB | {"steps": step_count, "output": {"means": "month"}})
    process = client.run("serial", job_path, "--output", tmp_path / "means.nc")
    call_count = log_path.stat().st_size
    assert_promise(
        call_count < step_count or "sampling" in process.stderr,
        f"call_count={call_count}, without a warning",
    )


@known_issue("security-4")
def test_model_cannot_read_cluster_key(start_model_cluster, model_directory, make_job, tmp_path):
    write_slab_python_model(
        model_directory,
        step_body="heat[0] = os.access(self.path, os.R_OK)",
        init_body='self.path = config.get_text("key_path", "")',
    )
    cluster = start_model_cluster()
    model = {"name": "slab", "key_path": str(cluster.directory / "cluster.key")}
    run_id = cluster.complete_run(make_job(**SLAB_JOB | {"slices": 1, "model": model}))
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    assert_promise(read_state(tmp_path / "raw/slice_00000.f64")[0] == 0, "cluster.key is readable")
