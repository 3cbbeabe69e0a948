"""Large requests take bounded memory and CPU time of a node."""

import hashlib
import os
import struct
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.harness import Cluster, wait_until
from support.stores import configure_stores

StartCluster = Callable[..., Cluster]

JOB = {"steps": 40, "slices": 4, "tolerance": 0, "model": {"grid": [8, 8, 2]}}


def read_peak_memory_mib(cluster: Cluster) -> float:
    status = Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) / 1024


def read_cpu_time_s(cluster: Cluster) -> float:
    """In user mode, and without that of the worker processes."""
    fields = Path(f"/proc/{cluster.nodes[0]['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return int(fields[11]) / os.sysconf("SC_CLK_TCK")


def post_plan(cluster: Cluster, jobs: list[dict[str, Any]]) -> Any:
    return cluster.send_request(0, "POST", "/v1/plan?sample=0", {"jobs": jobs}, timeout_s=120)


def test_plan_keeps_no_array_per_slice(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2)
    job = JOB | {"steps": 40960, "slices": 4096, "tolerance": 1}
    (entry,) = post_plan(cluster, [job]).body["jobs"]
    start_mib = read_peak_memory_mib(cluster)
    plan = post_plan(cluster, 400 * [job]).body
    assert plan["jobs"] == 400 * [entry]
    assert plan["storage_bytes"] == 400 * entry["storage_bytes"]
    assert read_peak_memory_mib(cluster) - start_mib < 30  # One copy of the arrays has 37 MiB.


def test_plan_does_not_enumerate_records(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = configure_stores(start_cluster(2), archive={"directory": str(tmp_path)})
    output = {"snapshots": 1, "region": {"x_index": 4, "y_index": 4, "depth_index": 0}}
    job = JOB | {"steps": 1_000_000, "slices": 64, "output": output, "deliver_to": "archive"}
    start_s = read_cpu_time_s(cluster)
    plan = post_plan(cluster, 20 * [job]).body
    assert [entry["delivered_bytes"] for entry in plan["jobs"]] == 20 * [8_000_000]
    assert read_cpu_time_s(cluster) - start_s < 1


def test_large_table_is_read_in_linear_time(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2)
    amplitudes = {f"{index:06x}": 1 for index in range(70_000)} | {"last": -1}
    start_s = read_cpu_time_s(cluster)
    response = post_plan(cluster, [JOB | {"predecessor_perturbation": {"amplitude": amplitudes}}])
    assert response.status == 400 and "amplitude.last" in response.body["error"]["message"]
    assert read_cpu_time_s(cluster) - start_s < 2


def test_long_name_of_a_series_is_refused(cluster: Cluster) -> None:
    def encode_text(text: bytes) -> bytes:
        return struct.pack("<I", len(text)) + text

    part = bytes(8)
    entry = encode_text(b"000000") + struct.pack("<BqI", 1, 8, 1) + hashlib.sha256(part).digest()
    index = (
        b"parareal-manifest-1\n"
        + (struct.pack("<I", 1) + encode_text(b"record_shape") + encode_text(b""))
        + (struct.pack("<I", 1) + entry + bytes(8) + encode_text(b""))
    )
    for blob in (index, part):
        path = f"/v1/blobs/{hashlib.sha256(blob).hexdigest()}"
        assert cluster.send_request(0, "PUT", path, blob).status == 200
    digest = hashlib.sha256(index).hexdigest()
    series = {"shape": [1], "index_sha256": digest, "index_size_bytes": len(index)}

    def make_series_job(name: str) -> dict[str, Any]:
        model = {"grid": [8, 8, 2], "inputs": {name: series}}
        return JOB | {"model": model, "optional_model_keys": [f"inputs.{name}"]}

    assert post_plan(cluster, [make_series_job(200 * "a")]).status == 200
    response = cluster.post_job(make_series_job(201 * "a"))
    assert response.status == 400 and "at most 200" in response.body["error"]["message"]


def test_concurrent_log_reads_have_bounded_memory(
    start_cluster: StartCluster, make_job: Callable[..., Path], model_directory: Path
) -> None:
    cluster = start_cluster(2)
    script_path = model_directory / "run.sh"
    script_path.write_text("#!/bin/sh\n" + 200 * "printf '%0999d\\n' 0\n" + "echo $1 > state.txt\n")
    script_path.chmod(0o755)
    model = {
        "directory": str(model_directory),
        "command": ["./run.sh", "{{end_step}}"],
        "state": ["state.txt"],
    }
    run_id = cluster.complete_run(make_job(steps=40, slices=40, tolerance=0, model=model))
    wait_until(lambda: len(cluster.run("logs", run_id).stdout) > 3e6)

    def read_log(_: int) -> int:
        return cluster.send_request(0, "GET", f"/v1/runs/{run_id}/logs").status

    with ThreadPoolExecutor(100) as pool:
        status_codes = set(pool.map(read_log, range(100)))
    assert status_codes - {503} == {200}
    assert read_peak_memory_mib(cluster) < 600
    wait_until(lambda: read_log(0) == 200)


def test_client_prints_why_it_retries(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2)
    cluster.kill_node(1)
    start_s = time.monotonic()
    with cluster.start("status", 16 * "0", "--retry-timeout", 60) as process:
        line = process.stderr.readline()
        process.kill()
    assert line.startswith("retrying after") and "node-1" in line, line
    assert time.monotonic() - start_s >= 10
