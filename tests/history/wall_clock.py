"""Steps the wall clock of a running process through a preloaded `clock_gettime`."""

import os
import struct
import subprocess
from pathlib import Path

from .network_cut import NETWORK_CUT_SOURCE

_SOURCE = """
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t* offset_s = MAP_FAILED;

__attribute__((constructor)) static void map_offset(void) {
  const int descriptor = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY);
  offset_s = mmap(NULL, 2 * sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME && offset_s != MAP_FAILED) time->tv_sec += *offset_s;
  return result;
}
"""


def build_clock_library(directory: Path) -> Path:
    path = directory / "clock.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", str(path), "-"]
    subprocess.run(command, input=_SOURCE + NETWORK_CUT_SOURCE, text=True, check=True)
    return path


class WallClock:
    """The wall clock of the processes that are started with `environment`."""

    def __init__(self, library_path: Path, offset_path: Path) -> None:
        self._offset_path = offset_path
        offset_path.touch()
        self.set_offset(0)
        self.environment = os.environ | {
            "LD_PRELOAD": str(library_path),
            "CLOCK_OFFSET_PATH": str(offset_path),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }

    def set_offset(self, offset_s: int) -> None:
        # The processes have mapped the file, so it must not be truncated.
        with self._offset_path.open("r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_s))
