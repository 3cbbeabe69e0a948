"""A command model with threads, and a client with given resource limits."""

import resource
import subprocess
from pathlib import Path
from typing import Any

import pytest

from .harness import Client
from .shell_models import write_job

# Starts 16 threads, each of which uses as many bytes of its stack as the argument says.
THREAD_SOURCE = """#include <pthread.h>
#include <stdlib.h>
#include <string.h>
static void* fill_stack(void* text) {
  char buffer[atoi(text)];
  memset(buffer, 1, sizeof buffer);
  return 0;
}
int main(int count, char** arguments) {
  pthread_t threads[16];
  for (int index = 0; index < 16; ++index)
    if (pthread_create(threads + index, 0, fill_stack, arguments[1])) return 7;
  for (int index = 0; index < 16; ++index) pthread_join(threads[index], 0);
}"""

requires_unlimited_memory = pytest.mark.skipif(
    resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY
    or resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY
    or resource.getrlimit(resource.RLIMIT_DATA)[0] != resource.RLIM_INFINITY,
    reason="RLIMIT_STACK has a hard limit, or RLIMIT_AS or RLIMIT_DATA is set",
)


def write_thread_job(directory: Path, command: str, **model: Any) -> Path:
    job_path = write_job(directory, f"{command} || exit; echo $2 > restart.txt", {}, 2, 1, **model)
    arguments = ["gcc", "-pthread", "-xc", "-", "-o", str(directory / "model/threads")]
    subprocess.run(arguments, input=THREAD_SOURCE, text=True, check=True)
    return job_path


def run_with_limits(
    job_path: Path, limits: dict[int, int], **environment: str
) -> subprocess.CompletedProcess[str]:
    """Solves the job under the soft `limits`, and a stack limit of 8 MiB unless they have one."""

    def set_limits() -> None:
        for limit_id, limit in ({resource.RLIMIT_STACK: 8 << 20} | limits).items():
            resource.setrlimit(limit_id, (limit, resource.getrlimit(limit_id)[1]))

    arguments = ["serial", job_path, "--raw", job_path.parent / "result"]
    return Client(None, environment).run(*arguments, exit_code=None, preexec_fn=set_limits)
