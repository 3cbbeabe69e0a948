"""Reads a data directory as docs/internals/formats.md describes it, without asking its node."""

import contextlib
import hashlib
from pathlib import Path

from .operations import JsonObject, Operation, Result, read_clock


def list_blob_files(data_directory: Path) -> list[Path]:
    return sorted(data_directory.glob("blobs/" + "[0-9a-f]" * 64))


def scan_disk(data_directory: Path) -> JsonObject:
    """Returns the time of the scan and the digests of the intact blobs."""
    time_s = read_clock()
    digests = []
    for path in list_blob_files(data_directory):
        with contextlib.suppress(FileNotFoundError):  # A running node removes unreferenced blobs.
            if hashlib.sha256(path.read_bytes()).hexdigest() == path.name:
                digests.append(path.name)
    return {"time_s": time_s, "digests": digests}


def merge_disk_scans(scans: list[JsonObject]) -> Operation:
    times_s = [scan["time_s"] for scan in scans]
    request = {"digests_by_disk": [scan["digests"] for scan in scans]}
    return Operation("inventory", "disks", request, min(times_s), max(times_s), Result.OK, {})
