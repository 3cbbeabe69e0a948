"""The MPI example against one uninterrupted mpirun."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import pytest
from support.command_models import build_example, write_command_job
from support.harness import TIMEOUT_S, Client, Cluster, is_process_running, wait_until
from support.isolation import ISOLATED_ENVIRONMENT, UNISOLATED_ENVIRONMENT, parametrize_isolation
from support.model_builders import list_descendant_ids

SETTINGS = """step_count 96
dt_s 60
grid_size 128
mean_steps 12
viscosity_m2_s 500
reads_restart 0
"""

# The second rank starts once the test has created a file in the launch's directory.
GATE_SCRIPT = """#!/bin/sh
while [ ! -e open ]; do sleep 0.05; done
exec ./shallow_water settings.txt
"""

Values = dict[str, dict[str, bytes]]


def read_values(paths: list[Path]) -> Values:
    """Returns the bytes of each variable of each NetCDF file, by their names."""
    values = {}
    for path in paths:
        with netCDF4.Dataset(path) as dataset:
            values[path.name] = {
                name: variable[...].tobytes() for name, variable in dataset.variables.items()
            }
    return values


def read_result(directory: Path) -> Values:
    last_state_paths = sorted(directory.glob("slice_*/state/restart.nc"))[-1:]
    return read_values([*last_state_paths, *directory.glob("slice_*/outputs/*")])


def list_waiting_ranks(node_id: int) -> dict[int, int]:
    """Returns the start step of each GATE_SCRIPT under that node, by process ID."""
    start_steps = {}
    for process_id in list_descendant_ids(node_id):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
            # A child of the script has its arguments until it has become `sleep`.
            if arguments[:2] == ["/bin/sh", "./gate.sh"] and os.getpgid(process_id) == process_id:
                start_steps[process_id] = int(arguments[2])
    return start_steps


@pytest.fixture(scope="module")
def job(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Any]:
    example = build_example(tmp_path_factory.mktemp("example"))
    # On a saturated host, each exchange between the ranks can take a time slice of the kernel.
    example["model"]["variables"]["mean_steps"] = 12
    return example | {"steps": 96, "step_multiple": 12}


@pytest.fixture(scope="module")
def expected_values(job: dict[str, Any], tmp_path_factory: pytest.TempPathFactory) -> Values:
    directory = tmp_path_factory.mktemp("uninterrupted")
    (directory / "settings.txt").write_text(SETTINGS)
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]
    subprocess.run(
        [*command, f"{job['model']['directory']}/shallow_water", "settings.txt"],
        cwd=directory,
        env=os.environ | {"OMPI_MCA_plm": "isolated"},
        check=True,
    )
    values = read_values(list(directory.glob("*.nc")))
    assert len(values) == 9
    return values


@parametrize_isolation
def test_example_gives_the_uninterrupted_values(
    job: dict[str, Any], expected_values: Values, isolation: str, tmp_path: Path
) -> None:
    client = Client(None, UNISOLATED_ENVIRONMENT if isolation == "none" else ISOLATED_ENVIRONMENT)
    job_path = write_command_job(tmp_path / "job.toml", job)
    status = client.read_json("run", job_path, "--nodes", 2, "--output", tmp_path)
    assert status["isolation"] == isolation
    assert read_result(tmp_path / "shallow-water") == expected_values


def test_run_survives_a_killed_rank_and_killed_and_paused_nodes(
    job: dict[str, Any],
    expected_values: Values,
    start_cluster: Callable[..., Cluster],
    tmp_path: Path,
) -> None:
    directory = shutil.copytree(job["model"]["directory"], tmp_path / "model")
    (directory / "gate.sh").write_text(GATE_SCRIPT)
    (directory / "gate.sh").chmod(0o755)
    (directory / "command.bundle.toml").write_text('programs = ["sleep"]')
    command = ["mpirun", "-n", "1", "./shallow_water", "settings.txt"]
    command += [":", "-n", "1", "./gate.sh", "{{start_step}}"]
    model = job["model"] | {"directory": "model", "command": command}
    cluster = start_cluster(5, "--solve-slots", 2)
    run_id = cluster.submit(write_command_job(tmp_path / "job.toml", job | {"model": model}))
    live_indexes = set(range(5))

    def advance_to_step(step_index: int) -> tuple[int, int] | None:
        """Returns the node index and waiting rank of a launch from that step. Others go on."""
        for node_index in live_indexes:
            for rank_id, start_step in list_waiting_ranks(cluster.nodes[node_index]["pid"]).items():
                if start_step == step_index:
                    return node_index, rank_id
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    Path(f"/proc/{rank_id}/cwd/open").touch()
        return None

    def is_complete() -> bool:
        advance_to_step(-1)
        path = f"/v1/runs/{run_id}"
        status = cluster.send_request(min(live_indexes), "GET", path, timeout_s=1).body
        return bool(status.get("state") == "complete")

    _, rank_id = wait_until(lambda: advance_to_step(24), TIMEOUT_S)
    os.kill(rank_id, signal.SIGKILL)

    killed_index, rank_id = wait_until(lambda: advance_to_step(48), TIMEOUT_S)
    cluster.kill_node(killed_index)
    live_indexes.remove(killed_index)
    wait_until(lambda: not is_process_running(rank_id))

    paused_index, _ = wait_until(lambda: advance_to_step(72), TIMEOUT_S)
    cluster.signal_node(paused_index, signal.SIGSTOP)
    live_indexes.remove(paused_index)
    try:
        wait_until(is_complete, TIMEOUT_S)
    finally:
        cluster.signal_node(paused_index, signal.SIGCONT)

    cluster.run("fetch", run_id, "--raw", tmp_path / "result")
    assert read_result(tmp_path / "result") == expected_values
