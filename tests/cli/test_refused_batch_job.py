"""`run` writes the results of the acknowledged runs if a node refuses another job of the batch."""

import pytest
from support.harness import Client, wait_until
from support.model_builders import SLAB_JOB, write_slab_python_model
from support.slurm import MOCKS, start_night

# The job passes the validation of the batch, which precedes the first submission.
REFUSING_HEADER = """
def check_license(config):
    if config.get_number("license_count", 0, 0, 1):
        if (path := pathlib.Path("{directory}/license")).exists():
            raise ValueError("no license is available")
        path.touch()
"""


@pytest.fixture
def job_paths(make_job, model_directory, tmp_path):
    write_slab_python_model(
        model_directory,
        init_body="check_license(config)",
        header=REFUSING_HEADER.format(directory=tmp_path),
    )
    refused_job = SLAB_JOB | {"model": {"name": "slab", "license_count": 1}}
    return [make_job(name="accepted", **SLAB_JOB), make_job(name="refused", **refused_job)]


def test_temporary_cluster_outlasts_the_acknowledged_run(job_paths, model_environment, tmp_path):
    client = Client(environment=model_environment)
    process = client.run("run", *job_paths, "--nodes", 2, "--output", tmp_path, exit_code=2)
    assert "submitted accepted" in process.stderr
    assert "no license is available" in process.stderr
    assert [path.name for path in tmp_path.glob("*.nc")] == ["accepted.nc"]


def test_allocation_outlasts_the_acknowledged_run(job_paths, model_environment, tmp_path, capfd):
    mocks = MOCKS | {"scancel": f"touch {tmp_path}/ended"}
    variables = {name: str(value) for name, value in model_environment.items()}
    with start_night(tmp_path, mocks, job_paths, **variables):
        wait_until((tmp_path / "ended").exists)
    log = capfd.readouterr().err
    assert "submitted accepted" in log
    assert "no license is available" in log
    assert [path.name for path in tmp_path.glob("results/*.nc")] == ["accepted.nc"]
