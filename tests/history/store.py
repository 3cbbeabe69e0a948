"""A directory store with outages, and a reader of the Zarr data sets in it."""

import contextlib
import hashlib
import json
import struct
from collections.abc import Iterator
from pathlib import Path

from .operations import HistoryWriter, JsonObject, Operation, Result, read_clock

STORE_NAME = "archive"


def create_store(cluster_directory: Path) -> str:
    """Returns the table for the nodes' configurations. They reach the store through a link."""
    (cluster_directory / "store").mkdir()
    (link_path := cluster_directory.resolve() / "store-link").symlink_to("store")
    return f"\n[stores.{STORE_NAME}]\ndirectory = {json.dumps(str(link_path))}\n"


@contextlib.contextmanager
def unlink_store(cluster_directory: Path) -> Iterator[None]:
    (cluster_directory / "store-link").unlink()
    try:
        yield
    finally:
        (cluster_directory / "store-link").symlink_to("store")


def read_zarr_series(directory: Path, name_pattern: str) -> JsonObject:
    """Describes a result's data sets, under the keys "main" and "snapshots"."""
    paths = {
        "main": directory.glob(f"{name_pattern}.zarr/.zmetadata"),
        "snapshots": directory.glob(f"{name_pattern}.snapshots.zarr/.zmetadata"),
    }
    return {name: _read_data_set(path) for name, matches in paths.items() for path in matches}


def _read_data_set(metadata_path: Path) -> JsonObject:
    metadata = json.loads(metadata_path.read_text())["metadata"]
    array = metadata["temperature/.zarray"]

    def hash_record(index: int) -> str | None:
        path = metadata_path.with_name("temperature") / f"{index}.0.0.0"
        if not path.exists():
            return None
        # A raw state has 0 on land.
        state = path.read_bytes().replace(struct.pack("<d", array["fill_value"]), bytes(8))
        return hashlib.sha256(state).hexdigest()

    return {
        "result_status": metadata[".zattrs"]["result_status"],
        "record_digests": [hash_record(index) for index in range(array["shape"][0])],
    }


def hash_command_files(directory: Path) -> dict[str, str]:
    """Returns the digest of each state and output file of a command model, by its relative path."""
    return {
        str(path.relative_to(directory)): hashlib.sha256(path.read_bytes()).hexdigest()
        for path in directory.glob("slice_*/*/*")
    }


class StoreClient:
    def __init__(self, cluster_directory: Path, history: HistoryWriter) -> None:
        self._directory = cluster_directory / "store"
        self._history = history

    def read_run(self, request: JsonObject) -> None:
        start_s = read_clock()
        series = read_zarr_series(self._directory, f"*-{request['run_id']}")
        self._history.append(
            Operation("store", "store", request, start_s, read_clock(), Result.OK, series)
        )

    def read_files(self, request: JsonObject) -> None:
        start_s = read_clock()
        for directory in self._directory.glob(f"*-{request['run_id']}.files"):
            response = {"file_digests": hash_command_files(directory)}
            self._history.append(
                Operation(
                    "store_files", "store", request, start_s, read_clock(), Result.OK, response
                )
            )
