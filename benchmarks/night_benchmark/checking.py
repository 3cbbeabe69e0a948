"""Checks runs against the serial solve."""

import hashlib
from pathlib import Path

from night_benchmark.client import Client, CommandError, Document, map_in_parallel


def compute_trajectory_digest(client: Client, run_id: str) -> str:
    """Equal for two runs exactly if all their slices have equal bytes."""
    digests = [event.get("sha256", "") for event in client.call("watch", run_id)]
    return hashlib.sha256("".join(digests).encode()).hexdigest()


def add_trajectory_digests(client: Client, runs: list[Document]) -> list[Document]:
    """Returns each of `runs` with `trajectory_sha256` or `check_failure`. Downloads no state."""

    def add_digest(run: Document) -> Document:
        try:
            return run | {"trajectory_sha256": compute_trajectory_digest(client, run["run_id"])}
        except CommandError as error:
            return run | {"check_failure": str(error)}

    return map_in_parallel(add_digest, runs)


def check_run(client: Client, run_id: str) -> Document:
    """Returns `verified`, and either `true_error` and `trajectory_sha256` or `check_failure`."""
    try:
        (report,) = client.call("verify", run_id, "--serial", "--parallel", 2)
        if not report["verified"]:
            return {"verified": False, "check_failure": report["error"]["message"]}
        return {
            "verified": True,
            "true_error": report["true_error"],
            "trajectory_sha256": compute_trajectory_digest(client, run_id),
        }
    except CommandError as error:
        return {"verified": False, "check_failure": str(error)}


def check_runs(client: Client, runs: list[Document]) -> list[Document]:
    """Returns each of `runs` with the fields of check_run added."""
    return map_in_parallel(lambda run: run | check_run(client, run["run_id"]), runs)


def check_reported_run(client: Client, run: Document, job_path: Path) -> Document:
    """Repeats the job. If every slice has the reported digest, its check holds for `run` too."""
    (status,) = client.call("submit", job_path)
    client.call("wait", status["run_id"])
    check = check_run(client, status["run_id"])
    client.call("delete", status["run_id"])
    expected_digest = run.get("trajectory_sha256")
    if check["verified"] and check["trajectory_sha256"] != expected_digest:
        message = f"trajectory_sha256={check['trajectory_sha256']}; expected {expected_digest}"
        check = {"verified": False, "check_failure": f"the repeated run has {message}"}
    return run | check


def select_shard(client: Client, label: str, shard_index: int, shard_count: int) -> list[Document]:
    runs = [run for run in client.list_runs() if run.get("name", "").startswith(f"{label}-")]
    return sorted(runs, key=lambda run: (run["name"], run["run_id"]))[shard_index::shard_count]
