"""Batches, selectors, retries and failover of the command-line client."""

import pytest
from support.scenarios import (
    TINY_JOB,
)


@pytest.fixture
def job_keys():
    return TINY_JOB
