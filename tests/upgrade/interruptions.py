"""Kills the nodes of a stored cluster at random points of their upgrade."""

import os
import random
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.harness import BINARY_DIRECTORY, Client

ROUND_COUNT = 24
# strace counts each call separately, and in each thread.
CALL_GROUPS = ["pwrite64", "fsync,fdatasync", "rename,renameat,renameat2,unlink,unlinkat", "write"]
MAX_LIFETIME_S = 1.5


def interrupt_upgrade(
    cluster_directory: Path, environment: dict[str, object], seed: int
) -> list[int]:
    """Starts and kills all nodes repeatedly, each time later, and returns their exit codes."""
    with tempfile.TemporaryDirectory() as directory:
        Client().run("cluster", "init", "--directory", directory, "127.0.0.1", "127.0.0.2")
        for name in ("cluster.crt", "cluster.key", "token"):
            shutil.copy(next(Path(directory).rglob(name)), cluster_directory)
    variables = os.environ | {name: str(value) for name, value in environment.items()}

    def run_node_until_killed(config_path: Path, round_index: int) -> int:
        generator = random.Random(f"{seed} {config_path.parent.name} {round_index}")
        calls = generator.choice(CALL_GROUPS)
        call_number = generator.randint(1, 2 + round_index * (8 if calls == "pwrite64" else 1))
        # With -D, the node is the child process, and its tracer ends with it.
        command = ["strace", "-Df", "-o", os.devnull, "-e", f"trace={calls}"]
        command += ["-e", f"inject={calls}:signal=KILL:when={call_number}"]
        command += [BINARY_DIRECTORY / "parareald", "--config", config_path]
        with (
            config_path.with_name("node.log").open("a") as log_file,
            subprocess.Popen(command, env=variables, stdout=log_file, stderr=log_file) as node,
        ):
            try:
                return node.wait(MAX_LIFETIME_S)
            except subprocess.TimeoutExpired:
                node.send_signal(signal.SIGKILL)
                return node.wait()

    config_paths = sorted(cluster_directory.glob("*/node.toml"))
    with ThreadPoolExecutor(len(config_paths)) as executor:
        return [
            exit_code
            for index in range(ROUND_COUNT)
            for exit_code in executor.map(run_node_until_killed, config_paths, [index] * 3)
        ]
