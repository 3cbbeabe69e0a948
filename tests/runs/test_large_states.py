"""States above the limit of a blob in memory. benchmarks/large_states uses gigabytes."""

import hashlib
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import parareal
import pytest
from support.harness import Cluster, compute_digests, open_cluster, wait_until
from support.large_states import MIB, compile_bulk_model, monitor_memory
from support.stores import assert_equal_to_fetch, configure_stores

MakeJob = Callable[..., Path]

LARGE_SHAPE = [17, 1024, 1024]
LARGE_SIZE_BYTES = 136 * MIB
# The smallest states that take the paths of large ones. No extent is a multiple of a chunk's.
MEDIUM_SHAPE = [3, 1201, 1203]
MEDIUM_SIZE_BYTES = 8 * 3 * 1201 * 1203
# Of a worker and the model's processes without a state.
BASE_MEMORY_BYTES = 56 * MIB


@pytest.fixture(scope="module")
def model_path(tmp_path_factory: pytest.TempPathFactory) -> str:
    return str(compile_bulk_model(tmp_path_factory.mktemp("model")))


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Each test has new daemons, for their peak memory."""
    with open_cluster(tmp_path / "cluster", 3) as opened_cluster:
        yield opened_cluster
    shutil.rmtree(tmp_path)


def make_keys(model_path: str, shape: list[int], **model_keys: object) -> dict[str, Any]:
    model = {"source": model_path, "shape": shape} | model_keys
    return {"steps": 2, "slices": 2, "tolerance": 0, "model": model}


def test_large_state_reaches_every_client_in_bounded_memory(
    cluster: Cluster, make_job: MakeJob, model_path: str, tmp_path: Path
) -> None:
    keys = make_keys(model_path, LARGE_SHAPE)
    cluster.run(
        "serial", make_job(**keys | {"steps": 3, "slices": 3}), "--raw", tmp_path / "serial"
    )
    digests = compute_digests(tmp_path / "serial")
    with monitor_memory(cluster) as peak:
        run_id = cluster.complete_run(make_job(**keys))
        cluster.run("verify", run_id)
        cluster.run("fetch", run_id, "--raw", tmp_path / "fetched")
        run = parareal.Client(cluster.config_path).get_run(run_id)
        python_digests = [hashlib.sha256(state).hexdigest() for _, state in run.iterate_states()]
        continuation = make_job(**keys | {"steps": 1, "slices": 1, "continue_from": run_id})
        (event,) = cluster.get_accepted_events(cluster.complete_run(continuation))

    assert compute_digests(tmp_path / "fetched") == python_digests == digests[:2]
    assert event["sha256"] == digests[2]
    assert peak.daemon_bytes < LARGE_SIZE_BYTES / 2
    assert LARGE_SIZE_BYTES < peak.worker_bytes < LARGE_SIZE_BYTES + BASE_MEMORY_BYTES


def test_worker_of_an_iteration_holds_two_states(
    cluster: Cluster, make_job: MakeJob, model_path: str
) -> None:
    keys = make_keys(model_path, [4, 1280, 1280]) | {"steps": 12, "slices": 3, "tolerance": 1e-3}
    with monitor_memory(cluster) as peak:
        run_id = cluster.complete_run(make_job(**keys, scheme={"method": "windowed"}))
    assert cluster.read_json("verify", run_id, "--serial")["true_error"] > 0
    assert peak.worker_bytes < 2 * 50 * MIB + BASE_MEMORY_BYTES


def test_delivery_streams_a_large_state_and_its_fields(
    cluster: Cluster, make_job: MakeJob, model_path: str, tmp_path: Path
) -> None:
    configure_stores(cluster, archive={"directory": str(tmp_path)})
    keys = make_keys(model_path, MEDIUM_SHAPE, fields=True)
    region = {"y_index": [5, 20]}
    for output in [{}, {"output": {"snapshots": 1, "region": region}}]:
        with monitor_memory(cluster) as peak:
            run_id = cluster.submit(make_job(**keys | output, deliver_to="archive"))
            url = cluster.read_json("wait", run_id, "--delivered")["delivery"]["url"]
        assert_equal_to_fetch(cluster, run_id, url)
        assert max(path.stat().st_size for path in Path(url).glob("*/*")) <= 8 * MIB
        assert peak.daemon_bytes < 4 * MEDIUM_SIZE_BYTES


def test_solves_run_only_where_and_when_their_memory_fits(
    cluster: Cluster, make_job: MakeJob, model_path: str
) -> None:
    cluster.stop_nodes()
    for node_index, memory_gib in enumerate([0.25, 0.25, 1]):
        cluster.configure_node(node_index, memory_gib=memory_gib, solve_slots=4)
    cluster.start_nodes()
    keys = make_keys(model_path, [2, 2, 2]) | {"cost": {"step_cost_us": 200_000, "mode": "sleep"}}

    refusal = cluster.run("submit", make_job(**keys, memory_gib=1.5), exit_code=2)
    assert f"memory_gib=1.5, and needs at least {3 * 2**29 + 128} bytes" in refusal.stderr
    assert f"memory_bytes={2**30}" in refusal.stderr

    run_ids = [cluster.submit(make_job(**keys, memory_gib=0.6)) for _ in range(3)]
    cluster.run("wait", *run_ids)
    spans = [
        [
            (event["ts"], event["ts"] + event["dur"])
            for event in cluster.send_request(node_index, "GET", "/v1/trace").body["traceEvents"]
            if event["ph"] == "X"
        ]
        for node_index in range(3)
    ]
    assert spans[0] == spans[1] == []
    times = [time for span in sorted(spans[2]) for time in span]
    assert len(spans[2]) >= 6
    assert times == sorted(times)

    (plan,) = cluster.read_json("plan", make_job(**keys))["jobs"]
    assert plan["problem_sha256"] == cluster.get_status(run_ids[0])["problem_sha256"]
    cluster.kill_node(2)
    run_id = cluster.make_client(0, 1).submit(make_job(**keys, memory_gib=0.6))
    cluster.wait_for_state(run_id, "running", "queued")
    wait_until(lambda: "bytes of memory" in str(cluster.get_status(run_id)))
