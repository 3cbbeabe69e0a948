"""Fixtures that run the real executables, for the tests in tests/ and python/."""

import contextlib
import itertools
import sys

import pytest
from support.harness import Client, open_cluster, write_job
from support.isolation import ISOLATED_ENVIRONMENT, UNISOLATED_ENVIRONMENT


@pytest.fixture
def client():
    """A client without a cluster."""
    return Client()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Four nodes that all tests share. A test injects no fault here, and leaves no run active."""
    with open_cluster(tmp_path_factory.mktemp("cluster"), 4) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster(node_count, *cluster_up_options, environment=None) returns a new Cluster."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            open_cluster(tmp_path_factory.mktemp("cluster"), *arguments, **options)
        )


@pytest.fixture
def model_directory(tmp_path):
    """An empty directory for the models of model_builders.py."""
    directory = tmp_path / "models"
    directory.mkdir()
    return directory


@pytest.fixture
def isolation():
    """That of model_environment. Most of its models signal to their tests through files."""
    return "none"


@pytest.fixture
def model_environment(model_directory, isolation):
    """The `environment` of a Client or Cluster that uses the models in model_directory."""
    environment = {"PARAREAL_MODEL_DIRECTORY": model_directory, "PARAREAL_PYTHON": sys.executable}
    return environment | (UNISOLATED_ENVIRONMENT if isolation == "none" else ISOLATED_ENVIRONMENT)


@pytest.fixture
def job_keys():
    """The keys of every job of make_job. A test may parametrize it."""
    return {}


@pytest.fixture
def make_job(tmp_path, job_keys):
    """make_job(**keys) writes a small job file with these keys replaced, and returns its path."""
    indexes = itertools.count()
    return lambda **keys: write_job(tmp_path / f"job-{next(indexes)}.toml", **(job_keys | keys))
