"""Writes stored_runs.tar.xz: two runs that 8fb0f03 stores, and that today's release does not.

Usage: PARAREAL_BUILD_DIRECTORY=BUILD_OF_8fb0f03 PYTHONPATH=tests python3 write_stored_runs.py
"""

import array
import hashlib
import tempfile
from pathlib import Path

from upgrade.stored_cluster import start_stored_cluster, write_archive, write_manifest

ARCHIVE_PATH = Path(__file__).with_name("stored_runs.tar.xz")


def store_runs(cluster):
    content = array.array("d", [10] * 1152).tobytes() + b"\n"
    initial_state = {"shape": [1152], "sha256": hashlib.sha256(content).hexdigest()}
    cluster.send_request(0, "PUT", f"/v1/blobs/{initial_state['sha256']}", content)
    daily_model = {"grid": [6, 4, 1], "dx_m": 400000, "dt_s": 86400, "start_date": "2021-01-01"}
    for name, keys in {
        "surplus-byte": {
            "model": {"grid": [16, 12, 6], "inputs": {"initial_state": initial_state}}
        },
        "long-periods": {"model": daily_model, "output": {"means": "5 months"}},
    }.items():
        cluster.run(
            "wait", cluster.submit_by_http({"name": name, "steps": 31, "slices": 1} | keys, name)
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_manifest(directory)
        with start_stored_cluster(directory) as stored_cluster:
            store_runs(stored_cluster)
        write_archive(directory, ARCHIVE_PATH)
