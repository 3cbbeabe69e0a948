"""An unattended night, whose results the cluster writes to a local S3 server."""

import argparse
import contextlib
import filecmp
import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from night_benchmark.client import Client, Document, TimedRuns, map_in_parallel
from night_benchmark.jobs import format_table

STORE_NAME = "bucket"
OWNER_FILE_NAME = ".parareal"  # Only a store has it.
POLL_INTERVAL_S = 1
# A failed run is never delivered completely.
IDLE_TIMEOUT_S = 120


@contextlib.contextmanager
def open_store(options: argparse.Namespace, directory: Path) -> Iterator[Any]:
    """Yields the S3Server of the tests' support code, or None without --deliver."""
    if not options.deliver:
        yield None
        return
    # The other nights do not need botocore.
    from support.s3_server import start_s3_server

    directory.mkdir()
    with start_s3_server(directory) as server:
        yield server


def configure_store(server: Any, cluster_directory: Path) -> None:
    for path in cluster_directory.glob("node-*/node.toml"):
        with path.open("a") as file:
            file.write(f"\n[stores.{STORE_NAME}]\n{format_table(server.store, [])}")


def read_attributes(server: Any, prefix: str = "") -> Iterator[Document]:
    """Yields the global attributes of each result under `prefix`."""
    bucket = server.store["bucket"]
    if prefix.endswith(".zarr/"):
        with contextlib.suppress(server.client.exceptions.NoSuchKey):
            response = server.client.get_object(Bucket=bucket, Key=f"{prefix}.zmetadata")
            yield json.load(response["Body"])["metadata"][".zattrs"]
        return
    listing = server.client.list_objects_v2(Bucket=bucket, Prefix=prefix, Delimiter="/")
    for entry in listing.get("CommonPrefixes", []):
        yield from read_attributes(server, entry["Prefix"])


def time_unattended_night(client: Client, server: Any, job_paths: list[Path]) -> TimedRuns:
    """After the submission, it reads only the bucket until that has every result."""
    start_time_s = time.monotonic()
    run_ids = [status["run_id"] for status in client.call("submit", *job_paths)]
    end_time_s = time.monotonic()
    submission_duration_s = end_time_s - start_time_s
    results: list[Document] = []
    complete_ids: set[str] = set()
    while len(complete_ids) < len(run_ids) and time.monotonic() < end_time_s + IDLE_TIMEOUT_S:
        time.sleep(POLL_INTERVAL_S)
        earlier_results, results = results, list(read_attributes(server))
        if results != earlier_results:
            end_time_s = time.monotonic()
        complete_ids = {run["run_id"] for run in results if run["result_status"] == "complete"}
    statuses = client.call("wait", *run_ids)
    for status in statuses:
        status["was_delivered_unattended"] = status["run_id"] in complete_ids
    return TimedRuns(statuses, submission_duration_s, end_time_s - start_time_s)


def list_different_files(first_directory: Path, second_directory: Path) -> list[str]:
    names = {
        str(path.relative_to(directory))
        for directory in (first_directory, second_directory)
        for path in directory.rglob("*")
        if path.is_file() and path.name != OWNER_FILE_NAME
    }
    _, different_names, missing_names = filecmp.cmpfiles(
        first_directory, second_directory, sorted(names), shallow=False
    )
    return different_names + missing_names


def check_deliveries(
    client: Client, server: Any, runs: list[Document], statuses: list[Document]
) -> list[Document]:
    """Returns `runs`, with `check_failure` unless the bucket has the bytes that `fetch` writes."""

    def check_delivery(status: Document) -> Document:
        if not status["was_delivered_unattended"]:
            return {"verified": False, "check_failure": "its delivery did not complete"}
        with tempfile.TemporaryDirectory() as directory_name:
            directory = Path(directory_name)
            client.call("fetch", status["run_id"], "--output", directory / "fetched.zarr")
            delivered_path = server.download_directory(status["delivery"]["url"], directory)
            names = list_different_files(delivered_path, directory / "fetched.zarr")
        if names:
            return {"verified": False, "check_failure": f"the bucket differs in {names[:3]}"}
        return {"is_delivery_equal": True}

    checks = map_in_parallel(check_delivery, statuses)
    return [run | check for run, check in zip(runs, checks, strict=True)]
