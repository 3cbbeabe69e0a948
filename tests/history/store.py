"""A store with outages, and a reader of the Zarr data sets in it."""

import contextlib
import hashlib
import json
import math
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

from .operations import HistoryWriter, JsonObject, Operation, Result, read_clock

STORE_NAME = "archive"


class Store(Protocol):
    config_keys: dict[str, str]  # Of the table in the nodes' configurations.

    def interrupt_access(self) -> contextlib.AbstractContextManager[None]: ...

    def open_run(self, run_id: str) -> contextlib.AbstractContextManager[Path]:
        """Provides a directory with at least the run's data sets and files."""


class DirectoryStore:
    """The nodes reach it through a link."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory.resolve()
        self._directory.mkdir()
        self._link_path = self._directory.with_name("store-link")
        self._link_path.symlink_to(self._directory)
        self.config_keys = {"directory": str(self._link_path)}

    @contextlib.contextmanager
    def interrupt_access(self) -> Iterator[None]:
        self._link_path.unlink()
        try:
            yield
        finally:
            self._link_path.symlink_to(self._directory)

    def open_run(self, run_id: str) -> contextlib.AbstractContextManager[Path]:
        return contextlib.nullcontext(self._directory)


def format_store_table(store: Store) -> str:
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in store.config_keys.items()]
    return f"\n[stores.{STORE_NAME}]\n{''.join(lines)}"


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
        # A large record is divided by depth, and its last chunk is padded.
        paths = [
            metadata_path.with_name("temperature") / f"{index}.{chunk_index}.0.0"
            for chunk_index in range(math.ceil(array["shape"][1] / array["chunks"][1]))
        ]
        if not all(path.exists() for path in paths):
            return None
        record = b"".join(map(Path.read_bytes, paths))[: 8 * math.prod(array["shape"][1:])]
        # A raw state has 0 on land.
        state = record.replace(struct.pack("<d", array["fill_value"]), bytes(8))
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
    def __init__(self, store: Store, history: HistoryWriter) -> None:
        self._store = store
        self._history = history

    def read_run(self, request: JsonObject) -> None:
        start_s = read_clock()
        with self._store.open_run(request["run_id"]) as directory:
            series = read_zarr_series(directory, f"*-{request['run_id']}")
        self._history.append(
            Operation("store", "store", request, start_s, read_clock(), Result.OK, series)
        )

    def read_files(self, request: JsonObject) -> None:
        start_s = read_clock()
        with self._store.open_run(request["run_id"]) as directory:
            paths = directory.glob(f"*-{request['run_id']}.files")
            responses = [{"file_digests": hash_command_files(path)} for path in paths]
        for response in responses:
            self._history.append(
                Operation(
                    "store_files", "store", request, start_s, read_clock(), Result.OK, response
                )
            )
