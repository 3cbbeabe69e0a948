"""Reads frames with a path and a source, and writes a frame with a .pyc file for each pair.

A frame is a 32-bit size and that many bytes. A source that does not compile gets an empty frame.
"""

import marshal
import sys
from importlib.util import MAGIC_NUMBER, source_hash

# PEP 552: the file is valid whatever the modification time of its source.
UNCHECKED_HASH_FLAGS = (1).to_bytes(4, "little")


def read_frame() -> bytes:
    return sys.stdin.buffer.read(int.from_bytes(sys.stdin.buffer.read(4), sys.byteorder))


def compile_source(path: bytes, source: bytes) -> bytes:
    try:
        code = compile(source, path, "exec", dont_inherit=True)
    except (SyntaxError, ValueError, RecursionError):
        return b""
    return b"".join(
        [MAGIC_NUMBER, UNCHECKED_HASH_FLAGS, bytes(source_hash(source)), marshal.dumps(code)]
    )


while source_path := read_frame():
    bytecode = compile_source(source_path, read_frame())
    sys.stdout.buffer.write(len(bytecode).to_bytes(4, sys.byteorder) + bytecode)
