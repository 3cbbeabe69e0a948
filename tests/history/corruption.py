"""Random damage to a node's data directory."""

import contextlib
import os
import random
import sqlite3
from pathlib import Path

from .inventory import list_blob_files

_SECTOR_SIZE_BYTES = 512
_CORRUPTED_BLOB_FRACTION = 0.3


def corrupt_data_directory(data_directory: Path, generator: random.Random) -> str:
    """Damages one metadata row or one file of a stopped node, and returns the kind of damage."""
    database_path = data_directory / "metadata.sqlite"
    target = generator.choices(["row", "database", "log", "blob"], weights=[4, 3, 2, 1])[0]
    if target == "blob" and (blob_paths := list_blob_files(data_directory)):
        return f"blob_{_corrupt_file(generator.choice(blob_paths), generator)}"
    if target == "log":
        return f"log_{_corrupt_file(data_directory / 'metadata.sqlite-wal', generator)}"
    with contextlib.closing(sqlite3.connect(database_path, isolation_level=None)) as database:
        if target == "row":
            return f"row_{_corrupt_row(database, generator)}"
        # The log's pages would otherwise hide most damage to the file.
        database.execute("PRAGMA wal_checkpoint")
    return f"database_{_corrupt_file(database_path, generator)}"


def corrupt_blobs(data_directory: Path, generator: random.Random) -> None:
    """Truncates or overwrites some blobs. The node may be running."""
    for path in list_blob_files(data_directory):
        if generator.random() >= _CORRUPTED_BLOB_FRACTION:
            continue
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as blob_file:
            size_bytes = blob_file.seek(0, os.SEEK_END)
            blob_file.seek(int(generator.random() * size_bytes))
            if generator.random() < 0.5:
                blob_file.truncate()
            else:
                blob_file.write(b"\xff")


def _flip_bit(content: bytes, generator: random.Random) -> bytes:
    result = bytearray(content or b"\0")
    result[generator.randrange(len(result))] ^= 1 << generator.randrange(8)
    return bytes(result)


def _corrupt_row(database: sqlite3.Connection, generator: random.Random) -> str:
    """Leaves a valid SQLite file. Each key prefix is equally likely."""
    rows = database.execute("SELECT key, value FROM metadata").fetchall()
    prefix = generator.choice(sorted({key.split(b"/")[0] for key, _ in rows}))
    key, value = generator.choice([row for row in rows if row[0].startswith(prefix)])
    kind = generator.choice(["value", "value", "key", "deletion"])
    if kind == "deletion":
        database.execute("DELETE FROM metadata WHERE key = ?", (key,))
    else:
        database.execute(
            "UPDATE OR REPLACE metadata SET key = ?, value = ? WHERE key = ?",
            (
                _flip_bit(key, generator) if kind == "key" else key,
                _flip_bit(value, generator) if kind == "value" else value,
                key,
            ),
        )
    return kind


def _corrupt_file(path: Path, generator: random.Random) -> str:
    content = path.read_bytes()

    def draw_sector_offset() -> int:
        return generator.randrange(0, max(1, len(content)), _SECTOR_SIZE_BYTES)

    def overwrite_sectors(sectors: bytes) -> bytes:
        offset = draw_sector_offset()
        return content[:offset] + sectors + content[offset + len(sectors) :]

    size_bytes = generator.choice([1, 8]) * _SECTOR_SIZE_BYTES
    contents_by_kind = {
        "bit": _flip_bit(content, generator),
        "zeros": overwrite_sectors(bytes(size_bytes)),
        "noise": overwrite_sectors(generator.randbytes(size_bytes)),
        "misdirected_write": overwrite_sectors(content[draw_sector_offset() :][:size_bytes]),
        "truncation": content[: draw_sector_offset()],
    }
    kind = generator.choice([*contents_by_kind, "deletion"])
    if kind == "deletion":
        path.unlink()
    else:
        path.write_bytes(contents_by_kind[kind])
    return kind
