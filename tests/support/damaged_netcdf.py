"""NetCDF-4 files on which HDF5 1.10 never returns."""

from pathlib import Path

# The second byte of the size of the first object in the global heap, which has no checksum.
OBJECT_SIZE_OFFSET_BYTES = 25


def damage_global_heap(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[content.index(b"GCOL") + OBJECT_SIZE_OFFSET_BYTES] ^= 4
    path.write_bytes(content)
