"""The stacks of a model's threads under a limit of the address space."""

import resource
from pathlib import Path

from support.scenarios import assert_promise, known_issue
from support.stack_models import requires_unlimited_memory, run_with_limits, write_thread_job


@known_issue("promise-600")
@requires_unlimited_memory
def test_model_with_threads_may_limit_its_address_space(tmp_path: Path) -> None:
    process = run_with_limits(write_thread_job(tmp_path, "ulimit -v 2000000; ./threads 1"), {})
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-601")
@requires_unlimited_memory
def test_stack_of_a_thread_does_not_depend_on_a_small_address_limit(tmp_path: Path) -> None:
    job_path = write_thread_job(tmp_path, f"./threads {12 << 20}")
    process = run_with_limits(job_path, {resource.RLIMIT_AS: 64 << 30})
    assert_promise(process.returncode == 0, process.stderr)
