"""Archives of stopped local clusters, each written by one release."""

import contextlib
import fcntl
import json
import socket
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster

RELEASE_DIRECTORY = Path(__file__).resolve().parent / "releases"
# The data directories hold the nodes' addresses, so the ports are fixed. They are below the range
# from which `cluster up` allocates.
NODE_PORTS = [{"port": 7410 + 2 * index, "api_port": 7411 + 2 * index} for index in range(3)]
# `cluster up` and the nodes create these again.
EXCLUDED_NAMES = {"cluster.crt", "cluster.key", "token", "node.log", "node.pid", "reserve", "lock"}


@contextlib.contextmanager
def start_stored_cluster(directory, *options):
    """Runs the cluster in `directory`/cluster. Concurrent callers on one host take turns."""
    with (Path(tempfile.gettempdir()) / "parareal-upgrade-test.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for ports in NODE_PORTS:
            for port in ports.values():
                socket.create_server(("127.0.0.1", port)).close()  # Raises if the port is in use.
        cluster = Cluster(directory / "cluster")
        try:
            cluster.start_nodes(*options)
            yield cluster
        finally:
            cluster.stop_nodes()


def write_manifest(directory):
    nodes = [{"name": f"node-{index}"} | ports for index, ports in enumerate(NODE_PORTS)]
    (directory / "cluster").mkdir()
    (directory / "cluster" / "cluster.json").write_text(json.dumps({"version": 1, "nodes": nodes}))


def write_archive(directory, archive_path):
    def filter_member(member):
        if Path(member.name).name in EXCLUDED_NAMES:
            return None
        member.uid = member.gid = member.mtime = 0
        member.uname = member.gname = ""
        return member

    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".", filter=filter_member)


def extract_archive(archive_path, directory):
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
