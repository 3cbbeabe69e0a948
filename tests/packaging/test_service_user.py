"""The example models on nodes with the user and the restrictions of parareald.service."""

import configparser
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, Client, write_job
from support.isolation import requires_namespaces
from support.model_builders import SLAB_JOB, compile_slab_plugin, declare_files

# A test cannot rely on a running systemd, so start_restricted_nodes applies these settings itself.
RESTRICTIONS = {
    "ProtectSystem": "strict",
    "ProtectHome": "yes",
    "PrivateTmp": "yes",
    "PrivateDevices": "yes",
    "NoNewPrivileges": "yes",
    "CapabilityBoundingSet": "",
}
RESTRICTION_PREFIXES = ("Protect", "Private", "Restrict", "SystemCall", "Proc", "NoNew", "Capab")
MPI_SOLVER = r"""
#include <mpi.h>
#include <stdio.h>

int main(int argument_count, char** arguments) {
  int rank, sum;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Finalize();
  return sum != 3;
}
"""


@contextlib.contextmanager
def start_restricted_nodes(directory):
    (directory / "bin").mkdir()
    for name in ("parareal", "parareald"):
        shutil.copy(BINARY_DIRECTORY / name, directory / "bin")
    shutil.chown(directory, "nobody")
    mounts = f"--ro-bind / / --bind /proc /proc --dev /dev --tmpfs /home --tmpfs /root \
        --perms 1777 --tmpfs /tmp --bind {directory} {directory}"
    user = "--reuid nobody --regid nogroup --clear-groups --no-new-privs --bounding-set -all"
    script = """bin/parareal cluster up --directory cluster --nodes 2 --solve-slots 3 >&2 || exit
        echo ready; read line; bin/parareal cluster down --directory cluster"""
    command = ["bwrap", "--cap-add", "ALL", *mounts.split(), "setpriv", *user.split()]
    with subprocess.Popen(
        [*command, "--inh-caps", "-all", "sh", "-c", script],
        cwd=directory,
        env={"PATH": "/usr/bin"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        try:
            assert process.stdout.readline() == b"ready\n"
            yield Client(directory / "cluster/client.toml", {"PARAREAL_PYTHON": sys.executable})
        finally:
            process.communicate(timeout=TIMEOUT_S)


def write_mpi_job(model_directory):
    command = ["mpicc", "-xc", "-", "-o", model_directory / "solver"]
    subprocess.run(command, input=MPI_SOLVER, text=True, check=True)
    compile_slab_plugin(model_directory, 'return system("mpirun -n 3 /model/solver");')
    declare_files(model_directory, paths=["solver"])
    job = SLAB_JOB | {"slices": 2, "slots_per_solve": 3, "model": {"source": str(model_directory)}}
    return write_job(model_directory.with_name("mpi.toml"), **job)


@requires_namespaces
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start nodes as another user")
def test_c_fortran_python_and_mpi_models_run_in_sandboxes(model_directory):
    job_paths = [REPOSITORY / f"examples/{name}.toml" for name in ("aquifer", "soil_heat")]
    job_paths.append(REPOSITORY / "models/plate/plate.toml")
    job = SLAB_JOB | {"model": {"source": str(REPOSITORY / "models/estuary")}}
    job_paths.append(write_job(model_directory.with_name("estuary.toml"), **job))
    job_paths.append(write_mpi_job(model_directory))
    with (
        tempfile.TemporaryDirectory(dir="/tmp") as directory,
        start_restricted_nodes(Path(directory)) as client,
    ):
        for run_id in [client.submit(path) for path in job_paths]:
            assert client.read_json("wait", run_id)["isolation"] == "namespace"


def test_unit_has_exactly_the_tested_restrictions():
    unit = configparser.ConfigParser(strict=False)
    unit.optionxform = str
    unit.read(REPOSITORY / "packaging/systemd/parareald.service")
    settings = unit["Service"].items()
    assert {k: v for k, v in settings if k.startswith(RESTRICTION_PREFIXES)} == RESTRICTIONS
