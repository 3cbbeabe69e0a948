"""Writes stored_runs.tar.xz: a run of 8fb0f03 whose periods count from the year 0.

Usage: PARAREAL_BUILD_DIRECTORY=BUILD_OF_8fb0f03 PYTHONPATH=tests python3 write_stored_runs.py
"""

import tempfile
from pathlib import Path

from upgrade.stored_cluster import start_stored_cluster, write_archive, write_manifest

ARCHIVE_PATH = Path(__file__).with_name("stored_runs.tar.xz")


def store_runs(cluster):
    model = {"grid": [6, 4, 1], "dx_m": 400000, "dt_s": 86400, "start_date": "2021-01-01"}
    for name, step_count in (("first-month", 31), ("long-periods", 120)):
        job = {"name": name, "steps": step_count, "slices": 1, "model": model}
        cluster.run("wait", cluster.submit_by_http(job | {"output": {"means": "5 months"}}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_manifest(directory)
        with start_stored_cluster(directory) as stored_cluster:
            store_runs(stored_cluster)
        write_archive(directory, ARCHIVE_PATH)
