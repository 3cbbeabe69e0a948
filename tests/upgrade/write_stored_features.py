"""Writes the fixture of test_stored_features.py with the executables of 0.5.0. See README.md."""

import json
import tempfile
from pathlib import Path

from stored_cluster import start_stored_cluster, write_archive, write_manifest
from support.command_models import write_counter_job
from support.data_sets import make_file_inputs, write_forcing
from support.harness import write_job
from support.stores import configure_stores

ARCHIVE_PATH = Path(__file__).with_name("stored_features.tar.xz")
ZSTD_MAGIC = bytes.fromhex("28b52ffd")
BASE_JOB = {"steps": 80, "slices": 8, "tolerance": 0, "model": {"grid": [6, 5, 3]}}
SLOW_COST = {"cost": {"step_cost_us": 30000, "mode": "sleep"}}
FORCED_MODEL = {"dt_s": 21600, "convection": False}
REGION = {"longitude": [0, 64], "latitude": [-32, 32], "resolution_degrees": 8}
ENDED_JOBS = {
    "data-set": {"model": FORCED_MODEL | {"inputs": {"data_set": "forcing"}}},
    "delivered": {"deliver_to": "archive"},
    "thinned": {"keep_every_slices": 4},
    "memory": {"memory_gib": 0.25},
}
STATUS_KEYS = ("run_id", "name", "owner", "problem_sha256", "submitted_at_ms")


def submit_job(cluster, job_path):
    """The stem of `job_path` is the run's name and request ID."""
    return cluster.read_json("submit", job_path, "--request-id", job_path.stem)["run_id"]


def create_runs(cluster, job_directory):
    def submit_keys(name, keys):
        return submit_job(cluster, write_job(job_directory / f"{name}.toml", **BASE_JOB | keys))

    for name, keys in ENDED_JOBS.items():
        cluster.run("wait", submit_keys(name, keys), "--delivered")
    ensemble = {"perturbation": {"count": 2, "amplitude": 0.01}}
    cluster.run("submit", write_job(job_directory / "study.toml", **BASE_JOB, ensemble=ensemble))
    cluster.run("wait", "--ensemble", "study")
    run_id = submit_keys("retried", SLOW_COST | {"deliver_to": "archive"})
    cluster.wait_for_slices(run_id, 2)
    cluster.run("cancel", run_id)
    cluster.run("wait", run_id, "--delivered", exit_code=1)
    cluster.run("retry", run_id)
    cluster.run("wait", "--state", "running", "--delivered", exit_code=None)
    cluster.run("wait", submit_keys("plugin", {"model": {"name": "cooling"}}))
    job_path = write_counter_job(job_directory / "command.toml", deliver_to="archive")
    cluster.run("wait", submit_job(cluster, job_path), "--delivered")
    run_id = submit_keys("held", SLOW_COST | {"deliver_to": "archive"})
    cluster.wait_for_slices(run_id, 2)
    cluster.run("hold", run_id)


def describe_runs(cluster):
    return [
        {
            "status": {key: status[key] for key in STATUS_KEYS},
            "state": status["state"],
            "slice_sha256s": [entry["sha256"] for entry in cluster.list_slices(status["run_id"])],
        }
        for status in cluster.read_json("list")["runs"]
    ]


def remove_bundle_packs(directory):
    """They contain the host's system libraries."""
    for path in directory.glob("cluster/*/data/blobs/**/*"):
        if path.is_file() and ZSTD_MAGIC in path.read_bytes()[:64]:
            path.unlink()


def main():
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        job_directory = directory / "jobs"
        job_directory.mkdir()
        (directory / "store").mkdir()
        write_forcing(job_directory, day_count=24)
        model = FORCED_MODEL | {"region": REGION, "inputs": make_file_inputs()}
        import_path = write_job(job_directory / "import.toml", **BASE_JOB | {"model": model})
        write_manifest(directory)
        with start_stored_cluster(directory) as cluster:
            configure_stores(cluster, archive={"directory": "../../store"})
            cluster.run("input", "import", import_path, "--name", "forcing")
            secrets = {
                name: cluster.run("token", "issue", name).stdout.strip()
                for name in ("valid", "revoked")
            }
            cluster.run("token", "revoke", "revoked")
            create_runs(cluster, job_directory)
            expected = {"secrets": secrets, "runs": describe_runs(cluster)}
        (directory / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
        remove_bundle_packs(directory)
        write_archive(directory, ARCHIVE_PATH)


if __name__ == "__main__":
    main()
