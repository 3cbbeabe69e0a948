"""A stack limit above the one that every model gets."""

import resource
from pathlib import Path

import pytest
from support.harness import Client
from support.scenarios import assert_promise, known_issue
from support.shell_models import write_job


@known_issue("hang-140")
def test_model_does_not_inherit_a_large_stack_limit(client: Client, tmp_path: Path) -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_STACK)[1]
    if 0 <= hard_limit < 512 << 20:
        pytest.skip("the hard limit of the stack is under 512 MiB")
    job_path = write_job(tmp_path, "ulimit -s > restart.txt", {}, steps=2, slices=1)

    def read_model_limit(limit_mib: int) -> str:
        def set_limit() -> None:
            resource.setrlimit(resource.RLIMIT_STACK, (limit_mib << 20, hard_limit))

        client.run("serial", job_path, "--raw", tmp_path / str(limit_mib), preexec_fn=set_limit)
        return (tmp_path / f"{limit_mib}/slice_00000/state/restart.txt").read_text()

    limits = [read_model_limit(limit_mib) for limit_mib in (8, 512)]
    assert_promise(limits[0] == limits[1], limits)
