"""The continuation of a restart file runs other code only if its job file selects that code."""

import shutil

import pytest
from support.flux_model import (
    PYTHON_ENVIRONMENT,
    fetch_values,
    read_values,
    write_flux_source,
    write_source_job,
)
from support.harness import Client, write_job
from support.model_builders import SLAB_JOB, declare_files

CONTINUATION = SLAB_JOB | {"model": {}, "continue_from": {"path": "restart.nc"}}


@pytest.fixture
def analyst(cluster, tmp_path):
    """A client whose model directory has a model `slab` that adds 10 per step."""
    (tmp_path / "installed").mkdir()
    write_flux_source(tmp_path / "installed/slab", flux=10)
    environment = PYTHON_ENVIRONMENT | {"PARAREAL_MODEL_DIRECTORY": tmp_path / "installed"}
    return Client(cluster.config_path, environment)


def test_inherited_name_selects_no_other_model(analyst, tmp_path):
    first_id = analyst.complete_run(write_source_job(write_flux_source(tmp_path / "own", flux=1)))
    analyst.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
    job_path = write_job(tmp_path / "later.toml", **CONTINUATION)
    assert fetch_values(analyst, analyst.submit(job_path), tmp_path)[-1] == 16

    write_job(job_path, **CONTINUATION | {"model": {"name": "slab"}})
    process = analyst.run("submit", job_path)
    assert "differ from those of" in process.stderr
    assert fetch_values(analyst, process.stdout.strip(), tmp_path)[-1] == 88


def test_unavailable_bundle_needs_model_source(analyst, tmp_path):
    source = write_flux_source(tmp_path / "own", flux=3)
    analyst.run("serial", write_source_job(source), "--restart", tmp_path / "restart.nc")
    job_path = write_job(tmp_path / "later.toml", **CONTINUATION)
    for command in (["submit"], ["serial", "--step", 16]):
        assert "model.source" in analyst.run(*command, job_path, exit_code=2).stderr
    write_job(job_path, **CONTINUATION | {"model": {"source": str(source)}})
    assert fetch_values(analyst, analyst.submit(job_path), tmp_path)[-1] == 48


def test_model_directory_supplies_an_equal_bundle(analyst, tmp_path):
    write_flux_source(tmp_path / "installed/slab", flux=5)
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB)
    analyst.run("serial", job_path, "--restart", tmp_path / "restart.nc")
    write_job(job_path, **CONTINUATION)
    analyst.run("serial", job_path, "--raw", tmp_path / "serial")
    assert read_values(tmp_path / "serial")[-1] == 80
    assert fetch_values(analyst, analyst.submit(job_path), tmp_path)[-1] == 80


def test_error_in_bundling_the_named_model_selects_no_other(analyst, tmp_path):
    first_id = analyst.complete_run(write_job(tmp_path / "job.toml", **SLAB_JOB))
    analyst.run("fetch", first_id, "--restart", tmp_path / "restart.nc")
    job_path = write_job(tmp_path / "later.toml", **CONTINUATION | {"model": {"name": "slab"}})
    declare_files(tmp_path / "installed/slab", paths=["misspelled.txt"])
    assert "misspelled.txt" in analyst.run("submit", job_path, exit_code=2).stderr
    shutil.rmtree(tmp_path / "installed/slab")
    assert fetch_values(analyst, analyst.submit(job_path), tmp_path)[-1] == 160
