"""A restart file of 0.5.0 has only a digest of its coordinates as float32."""

import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from support.harness import Client
from support.model_builders import SLAB_JOB
from upgrade.write_stored_restart import NORTHING_M, RESTART_PATH, write_northing_model


@pytest.fixture
def job_keys() -> dict[str, object]:
    return SLAB_JOB


def test_grid_that_float32_does_not_resolve_needs_evidence(
    client: Client, make_job: Callable[..., Path], tmp_path: Path
) -> None:
    write_northing_model(tmp_path)
    client.environment = {"PARAREAL_PYTHON": sys.executable}

    def continue_file(northing_m: float, exit_code: int, **source: object) -> str:
        model = {"source": "slab.model.py", "northing_m": northing_m}
        job_path = make_job(model=model, continue_from={"path": str(RESTART_PATH)} | source)
        return client.run("serial", job_path, "--raw", tmp_path / "raw", exit_code=exit_code).stderr

    error = continue_file(NORTHING_M + 0.1, 2)
    assert "grid coordinates" in error
    assert "unverified = true" in error
    continue_file(NORTHING_M, 0, unverified=True)
    assert "differs in the grid" in continue_file(NORTHING_M + 1, 2, unverified=True)
