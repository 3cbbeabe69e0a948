"""Archives of stopped local clusters, each written by one release."""

import contextlib
import fcntl
import hashlib
import json
import os
import re
import signal
import socket
import sys
import tarfile
import tempfile
from pathlib import Path

import netCDF4
from support.harness import BUILD_DIRECTORY, REPOSITORY, Cluster, format_toml
from support.model_builders import compile_library
from upgrade.interruptions import interrupt_upgrade

RELEASE_DIRECTORY = Path(__file__).resolve().parent / "releases"
RELEASES_WITH_CURRENT_SCHEME = ("0.3.0", "0.4.0", "0.5.0")
# The data directories hold the nodes' addresses, so the ports are fixed. They are below the range
# from which `cluster up` allocates.
NODE_PORTS = [{"port": 7410 + 2 * index, "api_port": 7411 + 2 * index} for index in range(3)]
# `cluster up` and the nodes create these again.
EXCLUDED_NAMES = {"cluster.crt", "cluster.key", "token", "node.log", "node.pid", "reserve", "lock"}


def install_models(model_directory):
    """Adds this build's plug-in to the archived Python models. Returns the environment."""
    model_directory.mkdir(exist_ok=True)
    if not (model_directory / "cooling.so").exists():
        (model_directory / "cooling.so").symlink_to(
            BUILD_DIRECTORY / "lib/parareal/models/cooling.so"
        )
    # The changelog's step for modules and data files beside a Python model.
    for name, path in [("decay", "decay_rates.py"), ("reservoir", "reservoir_rate.txt")]:
        if (model_directory / path).exists():
            (model_directory / f"{name}.bundle.toml").write_text(format_toml({"paths": [path]}))
    return {"PARAREAL_MODEL_DIRECTORY": model_directory, "PARAREAL_PYTHON": sys.executable}


def compile_edited_cooling_model(model_directory):
    """Installs a plug-in with the same version and solvers, but another step duration."""
    source = (REPOSITORY / "models/cooling/cooling.c").read_text()
    source = re.sub(r"info->step_duration_s = .*;", "", source)
    source, count = re.subn(r"(info->value_count = .*;)", r"\1 info->step_duration_s = 7;", source)
    assert count == 1
    model_directory.mkdir(exist_ok=True)
    (model_directory / "cooling.so").unlink(missing_ok=True)
    compile_library(model_directory / "cooling.so", source, "-lm")


def compute_means_digest(cluster, run_id, path):
    """Covers times and values. The bounds of 0.2.0 omit a continuation's inherited error."""
    cluster.run("fetch", run_id, "--partial", "--unverified", "--series", "means", "--output", path)
    with netCDF4.Dataset(path) as dataset:
        dataset.set_auto_mask(False)
        means = dataset.get_variables_by_attributes(
            cell_methods=lambda text: "time: mean" in (text or "")
        )
        assert means
        names = sorted({"time", "time_bounds", *(variable.name for variable in means)})
        return hashlib.sha256(b"".join(dataset[name][:].tobytes() for name in names)).hexdigest()


@contextlib.contextmanager
def start_stored_cluster(directory, *options):
    """Runs the cluster in `directory`/cluster. Concurrent callers on one host take turns."""
    with (Path(tempfile.gettempdir()) / "parareal-upgrade-test.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for ports in NODE_PORTS:
            for port in ports.values():
                socket.create_server(("127.0.0.1", port)).close()  # Raises if the port is in use.
        cluster = Cluster(directory / "cluster", install_models(directory / "models"))
        if seed := os.environ.get("PARAREAL_UPGRADE_KILL_SEED"):
            exit_codes = interrupt_upgrade(cluster.directory, cluster.environment, int(seed))
            assert set(exit_codes) == {-signal.SIGKILL}
        try:
            cluster.start_nodes(*options)
            yield cluster
        finally:
            cluster.stop_nodes()


def attach_models(cluster, release):
    """Resumes the runs that wait for their models, unless their scheme makes them fail."""
    for status in cluster.read_json("list")["runs"]:
        if release in RELEASES_WITH_CURRENT_SCHEME and status.get("awaits_model"):
            cluster.run("model", "attach", status["run_id"])


def write_manifest(directory):
    nodes = [{"name": f"node-{index}"} | ports for index, ports in enumerate(NODE_PORTS)]
    (directory / "cluster").mkdir()
    (directory / "cluster" / "cluster.json").write_text(json.dumps({"version": 1, "nodes": nodes}))


def write_archive(directory, archive_path):
    def filter_member(member):
        if member.issym() or Path(member.name).name in EXCLUDED_NAMES:
            return None
        member.uid = member.gid = member.mtime = 0
        member.uname = member.gname = ""
        return member

    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".", filter=filter_member)


def extract_archive(archive_path, directory):
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    # The stored paths are those of the archiving host; the environment has the new ones.
    for path in directory.glob("cluster/*/node.toml"):
        pattern = r"(?m)^(model|bundle_cache)_directory = .*\n"
        path.write_text(re.sub(pattern, "", path.read_text()))
