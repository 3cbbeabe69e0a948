"""Named tokens on a suspended host, and beside many unknown ones."""

import concurrent.futures
import contextlib
import http.client
import os
import signal
import threading
import time

from support.harness import wait_until
from support.model_builders import compile_library
from support.scenarios import (
    send_until_acknowledged,
)

# Omits the modification time of PATH from CLOCK_MONOTONIC, as Linux omits the time of a suspend.
SUSPENDED_CLOCK_SOURCE = """
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  struct stat file;
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC && stat(PATH, &file) == 0) time->tv_sec -= file.st_mtime;
  return result;
}
"""


def send_identity_request(cluster, node_index, token):
    """Returns the connection, without reading its response."""
    address = cluster.nodes[node_index]["api_url"].removeprefix("http://")
    connection = http.client.HTTPConnection(address, timeout=60)
    connection.request("GET", "/v1/identity", headers={"Authorization": f"Bearer {token}"})
    return connection


def read_status_code(connection):
    with contextlib.closing(connection):
        return connection.getresponse().status


def issue_token(cluster, name):
    return send_until_acknowledged(cluster, 1, "POST", "/v1/tokens", {"name": name})["token"]


def test_suspended_node_refuses_a_revoked_token(start_cluster, tmp_path):
    cluster = start_cluster(5)
    duration_path = tmp_path / "suspended_s"
    duration_path.touch()
    os.utime(duration_path, (0, 0))
    compile_library(tmp_path / "clock.so", SUSPENDED_CLOCK_SOURCE, f'-DPATH="{duration_path}"')
    cluster.kill_node(4)
    process = cluster.start_node(4, {"LD_PRELOAD": tmp_path / "clock.so"})
    cluster.wait_until_connected()
    token = issue_token(cluster, "analyst")
    wait_until(lambda: read_status_code(send_identity_request(cluster, 4, token)) == 200)
    process.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        cluster.make_client(0).run("token", "revoke", "analyst")
        os.utime(duration_path, (0, int(time.monotonic() - start_time)))
    finally:
        process.send_signal(signal.SIGCONT)
    status_code = read_status_code(send_identity_request(cluster, 4, token))
    assert status_code != 200, status_code


def test_unknown_tokens_do_not_lock_out_a_valid_one(start_cluster):
    cluster = start_cluster(3)
    tokens = [issue_token(cluster, f"analyst-{index}") for index in range(20)]
    stop_event = threading.Event()

    def send_unknown_tokens():
        for _ in range(200):
            if stop_event.is_set():
                return
            unknown_tokens = [f"prt_{os.urandom(8).hex()}_{'0' * 64}" for _ in range(48)]
            for connection in [send_identity_request(cluster, 0, t) for t in unknown_tokens]:
                read_status_code(connection)

    status_codes = []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(send_unknown_tokens) for _ in range(4)]
        for token in tokens:
            time.sleep(0.1)
            status_codes.append(read_status_code(send_identity_request(cluster, 0, token)))
        stop_event.set()
    for future in futures:
        future.result()
    assert set(status_codes) == {200}, status_codes
