"""Writes stored_runs.tar.xz: runs of 0.3.0 that later releases would store differently or refuse.

Usage: PARAREAL_BUILD_DIRECTORY=RELEASE_BUILD PYTHONPATH=tests python3 write_stored_runs.py
"""

import array
import hashlib
import shutil
import tempfile
from pathlib import Path

from stored_cluster import start_stored_cluster, write_archive, write_manifest
from support.model_builders import SLAB_JOB, compile_slab_plugin

ARCHIVE_PATH = Path(__file__).with_name("stored_runs.tar.xz")
SURPLUS_CONTENT = array.array("d", [10] * 24).tobytes() + b"\n"
SURPLUS_INPUT = {"shape": [24], "sha256": hashlib.sha256(SURPLUS_CONTENT).hexdigest()}
SURPLUS_JOB = {
    "name": "surplus-bytes",
    "steps": 2,
    "slices": 1,
    "model": {"grid": [6, 4, 1], "inputs": {"initial_state": SURPLUS_INPUT}},
}
ROUNDING_JOB = SLAB_JOB | {"name": "rounding", "steps": 280, "output": {"means": 70, "sampling": 1}}


def compile_rounding_plugin(directory):
    fine_body = "fesetround(FE_UPWARD); state[0] = 0.1;"
    compile_slab_plugin(directory, fine_body, header="#include <fenv.h>", options=["-lm"])


def submit_surplus_job(cluster):
    path = f"/v1/blobs/{SURPLUS_INPUT['sha256']}"
    assert cluster.send_request(0, "PUT", path, SURPLUS_CONTENT).status == 200
    body = {"request_id": SURPLUS_JOB["name"], "job": SURPLUS_JOB}
    return cluster.send_request(0, "POST", "/v1/runs", body)


def store_runs(cluster):
    model = {"grid": [6, 4, 1], "dx_m": 400000, "dt_s": 86400, "start_date": "2021-01-01"}
    for name, step_count in (("first-month", 31), ("long-periods", 120)):
        job = {"name": name, "steps": step_count, "slices": 1, "model": model}
        cluster.run("wait", cluster.submit_by_http(job | {"output": {"means": "5 months"}}))
    run_id = submit_surplus_job(cluster).body["run_id"]
    cluster.wait_for_state(run_id, "complete")
    cluster.run("wait", cluster.submit_by_http(ROUNDING_JOB))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_manifest(directory)
        compile_rounding_plugin(directory / "models")
        with start_stored_cluster(directory) as stored_cluster:
            store_runs(stored_cluster)
        shutil.rmtree(directory / "models")
        write_archive(directory, ARCHIVE_PATH)
