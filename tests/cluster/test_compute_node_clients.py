"""A client that reaches only a compute node imports, submits and awaits a delivery."""

import shutil
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray
from support.compute_nodes import list_members, start_compute_nodes
from support.data_sets import StartCluster
from support.harness import REPOSITORY, Client, format_toml, write_job
from support.stores import configure_stores
from support.zarr_results import open_zarr

RECORD_COUNT = 200
STEPS_PER_RECORD = 6
AIR_TEMPERATURES = np.random.default_rng(1).uniform(0, 30, (RECORD_COUNT, 5))


def test_python_model_reads_a_data_set_while_nodes_fail(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)
    (tmp_path / "store").mkdir()
    cluster = configure_stores(start_cluster(3), archive={"directory": str(tmp_path / "store")})
    gateway, *solvers = start_compute_nodes(cluster, 3)
    config = {"api_urls": [list_members(cluster)[gateway.name]["api_url"]], "token_file": "token"}
    (config_path := cluster.directory / "gateway.toml").write_text(format_toml(config))
    client = Client(config_path, cluster.environment)

    shutil.copytree(REPOSITORY / "models/river", tmp_path / "river")
    xarray.Dataset({"air": (("hour", "x"), AIR_TEMPERATURES)}).to_netcdf(tmp_path / "air.nc")
    keys = {"steps": STEPS_PER_RECORD * RECORD_COUNT, "slices": 20, "tolerance": 0}
    model = {"source": "river/river.model.py"}
    inputs = {"air_temperature": {"path": "air.nc", "variable": "air", "series": True}}
    import_path = write_job(tmp_path / "import.toml", **keys, model=model | {"inputs": inputs})
    client.run("input", "import", import_path, "--name", "air")
    (tmp_path / "air.nc").unlink()
    keys |= {"deliver_to": "archive", "keep_every_slices": 8}
    keys |= {"cost": {"step_cost_us": 4000, "mode": "sleep"}}
    job_path = write_job(
        tmp_path / "job.toml", **keys, model=model | {"inputs": {"data_set": "air"}}
    )
    run_id = client.submit(job_path)
    cluster.wait_for_slices(run_id, 3)
    for node in solvers:
        node.kill()
    cluster.kill_node(0)

    status = client.read_json("wait", run_id, "--delivered")
    expected = np.full(5, 10.0)
    for air in np.repeat(AIR_TEMPERATURES, STEPS_PER_RECORD, axis=0):
        expected = 0.69 * expected + 0.3 * np.r_[expected[0], expected[:-1]] + 0.01 * air
    result = open_zarr(status["delivery"]["url"])
    (states,) = (array for array in result.data_vars.values() if array.shape == (20, 5))
    np.testing.assert_allclose(states[-1], expected, rtol=1e-12)
    assert client.read_json("verify", run_id, "--recompute")["verified"]
