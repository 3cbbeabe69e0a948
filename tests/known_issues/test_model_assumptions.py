"""Results that rest on a sample of a model, or on what was known when they were written."""

import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from models.test_coarse_estimates import DECAY_SOURCE
from runs import test_disproved_bounds as growth_model
from support.class_dependent_bounds import start_mixed_cluster
from support.harness import Client, Cluster, poll_until, write_job
from support.model_builders import (
    SLAB_JOB,
    compile_library,
    compile_slab_plugin,
)
from support.scenarios import assert_promise, known_issue
from support.stores import configure_stores
from support.zarr_results import open_zarr

ClusterFactory = Callable[..., Cluster]
JobFactory = Callable[..., Path]


@pytest.fixture
def job_keys() -> dict[str, object]:
    return SLAB_JOB | {"model": {"source": "slab.so"}}


@known_issue("wrong-100")
def test_difference_outside_the_sampled_slices_fails_the_run(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path
) -> None:
    compile_slab_plugin(
        tmp_path,
        header="#include <sys/random.h>\nstatic unsigned offset;",
        create_body="if (getrandom(&offset, sizeof(offset), 0) < 0) return 1;",
        fine_body="if (first_step_index + step_count == 8) state[0] += offset;",
    )
    status = cluster.wait_for_state(cluster.submit(make_job()), "complete", "failed")
    assert_promise(status["state"] == "failed", status)


@known_issue("wrong-102")
def test_problem_digest_does_not_depend_on_a_live_node_of_its_class(
    start_cluster: ClusterFactory, make_job: JobFactory, tmp_path: Path
) -> None:
    cluster = start_mixed_cluster(start_cluster, tmp_path)
    client = cluster.make_client(1)
    job_path = make_job(cpu_class="class-0")
    digests = [client.read_json("plan", job_path)["jobs"][0]["problem_sha256"]]
    cluster.kill_node(0)
    digests.append(client.read_json("plan", job_path)["jobs"][0]["problem_sha256"])
    assert_promise(digests[0] == digests[1], digests)


@known_issue("wrong-151")
def test_later_failure_withdraws_the_bound_of_a_delivered_continuation(
    start_cluster: ClusterFactory, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)
    (tmp_path / "growth.model.py").write_text(growth_model.MODEL_SOURCE)
    (tmp_path / "store").mkdir()
    cluster = configure_stores(start_cluster(3), archive={"directory": str(tmp_path / "store")})
    first_id = growth_model.start_held_run(cluster, tmp_path)
    source = {"run": first_id, "slice": 1}
    run_id = cluster.submit(growth_model.write_continuation(tmp_path, source, deliver_to="archive"))
    url = cluster.read_json("wait", run_id, "--delivered")["delivery"]["url"]
    cluster.run("release", first_id)
    cluster.wait_for_state(first_id, "failed")
    assert cluster.get_status(run_id)["error_bound"] == growth_model.NO_BOUND
    is_withdrawn = poll_until(
        lambda: open_zarr(url).attrs["error_bound"] == growth_model.NO_BOUND, 2
    )
    assert_promise(is_withdrawn, url)


@known_issue("promise-108")
def test_coarse_solver_that_gives_nan_costs_only_time(client: Client, tmp_path: Path) -> None:
    compile_library(
        tmp_path / "decay.so", DECAY_SOURCE.replace("solver_index == 1 ? NAN", "1 ? NAN")
    )
    job_path = write_job(
        tmp_path / "job.toml",
        steps=800,
        slices=8,
        scheme={"method": "windowed"},
        model={"source": "decay.so"},
    )
    process = client.run("run", job_path, "--in-process", "--raw", tmp_path / "raw", exit_code=None)
    assert process.returncode == 0 or "advance_coarse" in process.stdout + process.stderr
    assert_promise(process.returncode == 0, process.stderr)
