"""A tmpfs for a node's data, which becomes full by shrinking. Mounting it requires root."""

import contextlib
import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

_CLONE_NEWNS = 0x20000
_SIZE_BYTES = 16 << 30


def enter_mount_namespace() -> None:
    """Ensures that no mount outlives the recorder. Call it before any thread starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), f"unshare: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["mount", "--make-rslave", "/"], check=True)


def mount_disk(mount_point: Path) -> None:
    mount_point.mkdir()
    options = ["-t", "tmpfs", "-o", f"size={_SIZE_BYTES}"]
    subprocess.run(["mount", *options, "tmpfs", mount_point], check=True)


@contextlib.contextmanager
def limit_free_space(mount_point: Path, free_bytes: int) -> Iterator[None]:
    def resize_disk(size_bytes: int) -> bool:
        command = ["mount", "-o", f"remount,size={size_bytes}", str(mount_point)]
        return subprocess.run(command, capture_output=True).returncode == 0

    # The kernel refuses a size below the used space, which the node may increase meanwhile.
    if not any(resize_disk(shutil.disk_usage(mount_point).used + free_bytes) for _ in range(1000)):
        raise RuntimeError(f"mount_point={mount_point} cannot be resized")
    try:
        yield
    finally:
        resize_disk(_SIZE_BYTES)
