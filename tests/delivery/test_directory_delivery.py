"""`deliver_to` with a directory and no faults."""

import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import parareal
import pytest
from support.harness import SLOW_JOB, SMALL_JOB, TEST_MODEL_ENVIRONMENT, Cluster, open_cluster
from support.stores import assert_equal_to_fetch, configure_stores, wait_for_delivery
from support.zarr_results import open_zarr

MakeJob = Callable[..., Path]


@pytest.fixture(scope="module")
def store_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("store")
    yield directory
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, store_directory: Path) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    with open_cluster(directory, 3, environment=TEST_MODEL_ENVIRONMENT) as opened_cluster:
        yield configure_stores(opened_cluster, archive={"directory": str(store_directory)})


@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"output": {"means": "5 days", "sampling": "day", "snapshots": 700}},
        {"output": {"means": 3, "sampling": 1, "precision": "float32", "compression": True}},
        {"output": {"snapshots": "day", "region": {"x_index": [2, 6]}}},
        {"model": {"name": "test-ring"}},
    ],
)
def test_store_has_the_content_of_fetch(
    cluster: Cluster, make_job: MakeJob, store_directory: Path, keys: dict
) -> None:
    run_id = cluster.submit(make_job(name="gulf", deliver_to="archive/study 1/", **keys))
    status = cluster.read_json("wait", run_id, "--delivered")
    delivery = status["delivery"]
    assert (delivery["state"], delivery["slice_count"]) == ("delivered", SMALL_JOB["slices"])
    assert delivery["url"] == f"{store_directory}/study 1/gulf-{run_id}.zarr"
    paths = store_directory.glob(f"*/gulf-{run_id}.*/**/*")
    sizes = [path.stat().st_size for path in paths if path.is_file() and path.name != ".parareal"]
    assert delivery["size_bytes"] == sum(sizes)
    assert open_zarr(delivery["url"]).result_status == "complete"
    assert_equal_to_fetch(cluster, run_id, delivery["url"])
    cluster.run("verify", run_id, "--serial")
    (plan,) = cluster.read_json("plan", make_job(**keys))["jobs"]
    assert plan["problem_sha256"] == status["problem_sha256"]
    (plan,) = cluster.read_json("plan", make_job(deliver_to="archive", **keys))["jobs"]
    states = [
        variable
        for path in store_directory.glob(f"*/gulf-{run_id}.*")
        for variable in open_zarr(path).filter_by_attrs(ancillary_variables="error_bound").values()
    ]
    assert plan["delivered_bytes"] == sum(variable.nbytes for variable in states)


@pytest.mark.parametrize("name", ["../../escape", "/etc/x", "..", "", "ü" * 60, "a.zarr/time"])
def test_name_stays_within_the_prefix(cluster: Cluster, store_directory: Path, name: str) -> None:
    job = SMALL_JOB | {"name": name, "deliver_to": "archive/names", "steps": 16}
    run_ids = [cluster.submit_by_http(job) for _ in range(2)]
    for run_id in run_ids:
        path = Path(wait_for_delivery(cluster, run_id, "delivered")["url"])
        assert path.resolve().parent == store_directory / "names"
        assert open_zarr(path).run_id == run_id


@pytest.mark.parametrize(
    "target",
    ["", "other", "/tmp", "archive/..", "archive/a//b", "archive/a.zarr/b", "s3://bucket", 5],
)
def test_refuses_an_invalid_target(cluster: Cluster, make_job: MakeJob, target: object) -> None:
    for command in ("submit", "plan"):
        result = cluster.run(command, make_job(deliver_to=target), exit_code=2)
        assert "deliver_to=" in result.stderr
        assert target != "other" or "expected one of [archive]" in result.stderr


def test_cancelled_run_leaves_a_partial_result_that_outlives_its_deletion(
    cluster: Cluster, make_job: MakeJob
) -> None:
    run_id = cluster.submit(make_job(deliver_to="archive", **SLOW_JOB))
    wait_for_delivery(cluster, run_id, "pending", min_slice_count=2)
    cluster.run("cancel", run_id, exit_code=None)
    status = cluster.read_json("wait", run_id, "--delivered", exit_code=1)
    url = status["delivery"]["url"]
    assert_equal_to_fetch(cluster, run_id, url)
    with pytest.raises(parareal.RunFailedError):
        parareal.Client(cluster.config_path).get_run(run_id).wait_until_delivered()
    cluster.run("delete", run_id)
    result = open_zarr(url)
    assert (result.result_status, result.sizes["time"]) == ("partial", status["accepted_count"])


def test_delivers_a_queued_continuation(cluster: Cluster, make_job: MakeJob) -> None:
    first_id = cluster.submit(make_job(cost={"step_cost_us": 1000, "mode": "sleep"}))
    job_path = make_job(continue_from={"run": first_id}, deliver_to="archive")
    run_id, cancelled_id = cluster.submit(job_path), cluster.submit(job_path)
    assert cluster.get_status(run_id)["state"] == "queued"
    cluster.run("cancel", cancelled_id, exit_code=None)
    assert "url" not in wait_for_delivery(cluster, cancelled_id, "delivered")
    assert_equal_to_fetch(cluster, run_id, wait_for_delivery(cluster, run_id, "delivered")["url"])


def test_python_waits_for_the_delivery(cluster: Cluster) -> None:
    client = parareal.Client(cluster.config_path)
    job = SMALL_JOB | {"cost": {"step_cost_us": 500, "mode": "sleep"}}
    run = client.get_run(cluster.submit_by_http(job | {"deliver_to": "archive"}))
    with pytest.raises(TimeoutError):
        run.wait_until_delivered(timeout_s=0)
    delivery = run.wait_until_delivered(timeout_s=60)
    assert run.get_status().delivery == delivery
    assert open_zarr(delivery.url).result_status == "complete"

    plain_run_id = cluster.submit_by_http(SMALL_JOB)
    with pytest.raises(parareal.RefusedError, match="no deliver_to"):
        client.get_run(plain_run_id).wait_until_delivered()
    assert "delivery" not in cluster.read_json("wait", plain_run_id, "--delivered")
