"""TCP proxies on the links of a local cluster, which can slow or block each direction."""

import contextlib
import functools
import math
import os
import shutil
import socket
import struct
import threading
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

from night_benchmark.jobs import format_table

Link = tuple[int, int]  # The indexes of the source and destination nodes.
LINK_DEFECTS = ("slow-links", "send-only", "one-peer")


def make_link_rates(defect: str, node_index: int, node_count: int) -> dict[Link, float]:
    """Returns the rates that give one node a defect of LINK_DEFECTS."""
    peers = [index for index in range(node_count) if index != node_index]
    links = [(peer, node_index) for peer in (peers[1:] if defect == "one-peer" else peers)]
    if defect != "send-only":
        links += [(node_index, peer) for peer, _ in links]
    return dict.fromkeys(links, 10_000 if defect == "slow-links" else 0)


def list_child_pids(pid: int) -> list[int]:
    pids: list[int] = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            pids += map(int, path.read_text().split())
    return pids


def list_open_files(node_pid: int) -> set[str]:
    """Includes those of the node's workers."""
    targets = set()
    for pid in [node_pid, *list_child_pids(node_pid)]:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    targets.add(os.readlink(path))
    return targets


def find_peer_inode(connection: socket.socket) -> int:
    """Of a loopback connection's other socket, by sock_diag(7); 0 if it is closed.

    /proc/net/tcp would omit sockets while others open and close.
    """
    netlink_sock_diag, sock_diag_by_family, request_flag = 4, 20, 1
    hosts, ports = zip(connection.getpeername(), connection.getsockname(), strict=True)
    # An inet_diag_req_v2 for all states, without an interface or a cookie.
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH16s16s4xq", *ports, *map(socket.inet_aton, hosts), -1)
    header = struct.pack("=IHH8x", 16 + len(request), sock_diag_by_family, request_flag)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, netlink_sock_diag) as netlink:
        netlink.send(header + request)
        message_type, inode = struct.unpack_from("=4xH78xI", netlink.recv(4096))
    return int(inode) if message_type == sock_diag_by_family else 0


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    def call_function() -> None:
        with contextlib.suppress(OSError):
            function(*arguments)

    threading.Thread(target=call_function, daemon=True).start()


class LinkProxies:
    """Empties and reconfigures the stopped cluster in `directory`. Set `node_pids` at its restart.

    rates_bytes_s[link] limits each connection of that link, a gang's too, and 0 blocks it.
    """

    def __init__(self, directory: Path, node_count: int) -> None:
        self.node_pids: list[int] = []
        self.node_indexes_by_file = {"socket:[0]": -1}
        self.lock = threading.Lock()
        self.rates_bytes_s: dict[Link, float] = {}
        self.listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(node_count)]
        addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in self.listeners]
        for index, address in enumerate(addresses):
            path = directory / f"node-{index}/node.toml"
            config = tomllib.loads(path.read_text())
            config |= {"advertised_address": address, "seed_addresses": addresses[:3]}
            path.write_text(format_table(config, []))
            # Both have the direct addresses, and a peer would reuse a connection to one of them.
            shutil.rmtree(path.parent / config["data_directory"])
            path.with_suffix(".toml.members").unlink(missing_ok=True)
            host, port = config["listen_address"].split(":")
            start_thread(self.accept_connections, index, (host, int(port)))

    def close(self) -> None:
        self.rates_bytes_s.clear()
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def find_source_index(self, connection: socket.socket) -> int:
        """Returns -1 if the source has closed its socket."""
        file = f"socket:[{find_peer_inode(connection)}]"
        with self.lock:
            # The second pass finds a socket that a daemon was passing to its worker.
            for index, pid in 2 * list(enumerate(self.node_pids)):
                if file not in self.node_indexes_by_file:
                    self.node_indexes_by_file |= dict.fromkeys(list_open_files(pid), index)
            return self.node_indexes_by_file.get(file, -1)

    def accept_connections(self, node_index: int, node_address: tuple[str, int]) -> None:
        while True:
            client, _ = self.listeners[node_index].accept()
            start_thread(self.serve_connection, client, node_index, node_address)

    def serve_connection(
        self, client: socket.socket, node_index: int, node_address: tuple[str, int]
    ) -> None:
        # The process IDs are known by the time that a rate is set.
        get_source_index = functools.cache(lambda: self.find_source_index(client))

        def get_rate(is_from_client: bool) -> float:
            if not self.rates_bytes_s:
                return math.inf
            source_index = get_source_index()
            link = (source_index, node_index) if is_from_client else (node_index, source_index)
            return self.rates_bytes_s.get(link, math.inf)

        def copy_bytes(source: socket.socket, target: socket.socket) -> None:
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            try:
                while data := source.recv(65536):
                    while (rate_bytes_s := get_rate(source is client)) == 0:
                        time.sleep(0.1)
                    time.sleep(len(data) / rate_bytes_s)
                    target.sendall(data)
            finally:
                target.shutdown(socket.SHUT_RDWR)

        with client, socket.create_connection(node_address) as server:
            start_thread(copy_bytes, server, client)
            copy_bytes(client, server)
