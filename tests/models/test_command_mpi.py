"""The MPI example against one uninterrupted mpirun."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import pytest
from support.command_models import build_example, read_files, write_command_job
from support.harness import Client, Cluster, is_process_running, wait_until
from support.isolation import ISOLATED_ENVIRONMENT, UNISOLATED_ENVIRONMENT, parametrize_isolation
from support.model_builders import list_descendant_ids

SETTINGS = """step_count 5760
dt_s 60
grid_size 128
mean_steps 720
viscosity_m2_s 500
reads_restart 0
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


def list_rank_ids(node_id: int) -> list[int]:
    rank_ids = []
    for process_id in list_descendant_ids(node_id):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(f"/proc/{process_id}/comm").read_text() == "shallow_water\n":
                rank_ids.append(process_id)
    return rank_ids


@pytest.fixture(scope="module")
def job(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Any]:
    return build_example(tmp_path_factory.mktemp("example"))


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
    cluster = start_cluster(5, "--solve-slots", 2)
    # The run cannot end before the last fault: each slice holds its slots for at least 1.4 s.
    paced_job = job | {"slices": 8, "cost": {"step_cost_us": 2000, "mode": "sleep"}}
    job_path = write_command_job(tmp_path / "job.toml", paced_job)
    run_id = cluster.submit(job_path)
    live_indexes = set(range(5))

    def find_launch() -> tuple[int, list[int]] | None:
        for node_index in live_indexes:
            if rank_ids := list_rank_ids(cluster.nodes[node_index]["pid"]):
                return node_index, rank_ids
        return None

    _, rank_ids = wait_until(find_launch)
    with contextlib.suppress(ProcessLookupError):
        os.kill(rank_ids[0], signal.SIGKILL)
    cluster.wait_for_slices(run_id, 1)

    killed_index, rank_ids = wait_until(find_launch)
    cluster.kill_node(killed_index)
    live_indexes.remove(killed_index)
    wait_until(lambda: not any(map(is_process_running, rank_ids)))

    paused_index, _ = wait_until(find_launch)
    cluster.signal_node(paused_index, signal.SIGSTOP)
    live_indexes.remove(paused_index)
    try:
        cluster.make_client(*live_indexes).run("wait", run_id)
    finally:
        cluster.signal_node(paused_index, signal.SIGCONT)

    cluster.run("fetch", run_id, "--raw", tmp_path / "cluster")
    assert read_result(tmp_path / "cluster") == expected_values
    cluster.run("serial", job_path, "--raw", tmp_path / "serial")
    assert read_files(tmp_path / "cluster") == read_files(tmp_path / "serial")
