"""Threads that read and write NetCDF files through the client."""

import gc
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import netCDF4
import numpy
import parareal
import pytest
import xarray
from parareal._arrays import store_input_arrays
from support.harness import BINARY_DIRECTORY, Cluster
from support.scenarios import TINY_JOB
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")


@pytest.fixture
def runs(cluster: Cluster) -> list[parareal.Run]:
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    runs = [client.submit_job(TINY_JOB) for _ in range(2)]
    for run in runs:
        run.wait_until_complete()
    return runs


def test_download_that_is_replaced_before_it_is_opened_is_refused(
    runs: list[parareal.Run], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    other_path = runs[1].fetch_netcdf(tmp_path / "other.nc")
    monkeypatch.setattr(
        runs[0], "fetch_netcdf", lambda path, **_: Path(shutil.copy(other_path, path))
    )
    with pytest.raises(parareal.PararealError, match="was replaced"):
        runs[0].open_dataset(tmp_path / "result.nc")
    with pytest.raises(parareal.PararealError, match="was replaced"):
        runs[0].open_dataset(tmp_path / "result.nc", chain=True, step=20)


def test_threads_with_one_path_get_their_own_run(runs: list[parareal.Run], tmp_path: Path) -> None:
    def read_run_id(run: parareal.Run) -> str:
        with run.open_dataset(tmp_path / "result.nc") as dataset:
            return str(dataset.run_id)

    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(read_run_id, 4 * runs)) == [run.run_id for run in 4 * runs]


def test_files_are_opened_under_the_lock_of_xarray(
    runs: list[parareal.Run], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    lock_states = []

    class ObservedDataset(netCDF4.Dataset):
        def __init__(self, *arguments: Any, **options: Any) -> None:
            lock_states.append(all(lock.locked() for lock in NETCDF4_PYTHON_LOCK.locks))
            super().__init__(*arguments, **options)

    monkeypatch.setattr(netCDF4, "Dataset", ObservedDataset)
    with runs[0].open_dataset(tmp_path / "result.nc") as dataset:
        inputs = {"lazy": dataset.temperature, "own": xarray.DataArray(numpy.ones(3))}
        with store_input_arrays({"model": {"inputs": inputs}}):
            assert lock_states == [True, True, True]


def test_index_of_a_region_may_be_text(runs: list[parareal.Run], tmp_path: Path) -> None:
    region: Any = {"x_index": "12"}
    with runs[0].open_dataset(tmp_path / "result.nc", region=region) as dataset:
        assert dataset.temperature.shape[-1] == 1


def test_dropped_dataset_closes_its_file(runs: list[parareal.Run], tmp_path: Path) -> None:
    runs[0].open_dataset(tmp_path / "result.nc").temperature.mean()
    gc.collect()
    assert tmp_path / "result.nc" not in [
        path.resolve() for path in Path("/proc/self/fd").iterdir()
    ]


def test_step_of_a_chain_may_be_a_predecessors(
    cluster: Cluster, runs: list[parareal.Run], tmp_path: Path
) -> None:
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    run = client.submit_job(TINY_JOB | {"continue_from": runs[0]})
    run.wait_until_complete()
    with run.open_dataset(tmp_path / "result.nc", chain=True, step=20) as dataset:
        assert dataset.run_id == runs[0].run_id
