"""A local cluster whose links pass through TCP proxies, which can slow or block each direction."""

import contextlib
import functools
import math
import os
import socket
import threading
import time
import tomllib
from pathlib import Path

from harness import format_toml


def start_thread(function, *arguments):
    def call_function():
        with contextlib.suppress(OSError):
            function(*arguments)

    threading.Thread(target=call_function, daemon=True).start()


def list_open_files(pid):
    targets = set()
    for path in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(OSError):
            targets.add(os.readlink(path))
    return targets


class LinkProxies:
    """Restarts `cluster` behind proxies. Connections that workers open are never limited.

    rates_bytes_s[source_index, destination_index] limits each connection, and 0 blocks it.
    """

    def __init__(self, cluster):
        self.cluster = cluster
        self.rates_bytes_s = {}
        self.listeners = [socket.create_server(("127.0.0.1", 0)) for _ in cluster.nodes]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in self.listeners]
        cluster.stop_nodes()
        for index, node in enumerate(cluster.nodes):
            path = cluster.directory / node["name"] / "node.toml"
            config = tomllib.loads(path.read_text())
            config |= {"advertised_address": addresses[index], "seed_addresses": addresses[:3]}
            path.write_text(format_toml(config))
            start_thread(self.accept_connections, index, config["listen_address"].split(":"))
        cluster.start_nodes()

    def close(self):
        self.rates_bytes_s.clear()
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def find_source_index(self, connection):
        ports = [
            f"{address[1]:04X}" for address in (connection.getpeername(), connection.getsockname())
        ]
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        files = {f"socket:[{row[9]}]" for row in rows if [row[1][-4:], row[2][-4:]] == ports}
        nodes = enumerate(self.cluster.nodes)
        return next((index for index, node in nodes if files & list_open_files(node["pid"])), -1)

    def accept_connections(self, node_index, node_address):
        while True:
            client, _ = self.listeners[node_index].accept()
            start_thread(self.serve_connection, client, node_index, node_address)

    def serve_connection(self, client, node_index, node_address):
        # The process IDs are known by the time that a rate is set.
        get_source_index = functools.cache(lambda: self.find_source_index(client))
        with client, socket.create_connection(node_address) as server:
            start_thread(self.copy_bytes, server, client, lambda: (node_index, get_source_index()))
            self.copy_bytes(client, server, lambda: (get_source_index(), node_index))

    def copy_bytes(self, source, target, get_link):
        def get_rate():
            return self.rates_bytes_s.get(get_link(), math.inf) if self.rates_bytes_s else math.inf

        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while data := source.recv(65536):
                while (rate_bytes_s := get_rate()) == 0:
                    time.sleep(0.1)
                time.sleep(len(data) / rate_bytes_s)
                target.sendall(data)
        finally:
            target.shutdown(socket.SHUT_RDWR)
