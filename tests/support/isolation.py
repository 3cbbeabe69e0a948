"""The isolation levels of the tests' models."""

import os
import subprocess

import pytest

# For a model that signals to its test through files or process IDs.
UNISOLATED_ENVIRONMENT = {"PARAREAL_NO_ISOLATION": "1"}
ISOLATED_ENVIRONMENT = {"PARAREAL_NO_ISOLATION": "0"}


def find_namespace_error():
    """Returns why bubblewrap cannot create a sandbox on this host, or None if it can."""
    command = "bwrap --unshare-all --unshare-user --ro-bind / / --proc /proc --dev /dev true"
    process = subprocess.run(command, shell=True, capture_output=True, text=True, check=False)
    return process.stderr.strip() if process.returncode != 0 else None


NAMESPACE_ERROR = find_namespace_error()
DEFAULT_ISOLATION_ENVIRONMENT = {} if NAMESPACE_ERROR is None else UNISOLATED_ENVIRONMENT
os.environ.update(DEFAULT_ISOLATION_ENVIRONMENT)

requires_namespaces = pytest.mark.skipif(
    NAMESPACE_ERROR is not None, reason=f"this host has no sandbox: {NAMESPACE_ERROR}"
)
# Runs a test at both levels, by replacing the fixture of that name.
parametrize_isolation = pytest.mark.parametrize(
    "isolation", [pytest.param("namespace", marks=requires_namespaces), "none"]
)
