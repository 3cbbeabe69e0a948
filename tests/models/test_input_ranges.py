"""Plug-ins and Python models that read ranges of an input. The oracle is NumPy."""

import shutil
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray
from support.harness import REPOSITORY, Client, Cluster, format_toml
from support.model_builders import compile_slab_plugin, write_slab_python_model

RECORD_COUNT = 200
VALUES = np.random.default_rng(1).uniform(0, 30, (RECORD_COUNT, 5))
C_CREATE_BODY = """
  int64_t shape[PARAREAL_MAX_RANK];
  job = *config;
  if (job.get_input_shape(job.input_store, "air_temperature", shape) != 2 || shape[1] != 5 ||
      job.get_input_shape(job.input_store, "absent", shape) != 0) return 1;
"""
PYTHON_OPEN = 'self.air = config.open_input("air_temperature")'


@pytest.fixture(autouse=True)
def _select_interpreter(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)


def write_job(directory: Path, source: str, step_count: int, series: bool = True) -> Path:
    xarray.Dataset({"air": (("hour", "x"), VALUES)}).to_netcdf(directory / "air.nc")
    inputs = {"air_temperature": {"path": "air.nc", "variable": "air", "series": series}}
    model = {"source": source, "inputs": inputs}
    path = directory / "job.toml"
    path.write_text(format_toml({"steps": step_count, "slices": 7, "tolerance": 0, "model": model}))
    return path


def solve_everywhere(cluster: Cluster, job_path: Path) -> Any:
    """Returns the final state, which is equal on the cluster and in the local commands."""
    run_id = cluster.complete_run(job_path)
    cluster.run("verify", run_id, "--serial")
    directories = [job_path.with_name(name) for name in ("fetched", "serial")]
    cluster.run("fetch", run_id, "--raw", directories[0])
    Client().run("serial", job_path, "--raw", directories[1])
    fetched, serial = (np.fromfile(directory / "slice_00006.f64") for directory in directories)
    np.testing.assert_array_equal(fetched, serial)
    return fetched


def list_verdicts(job_path: Path, exit_code: int = 0) -> dict[str, str]:
    report = Client().read_json("model", "check", job_path, exit_code=exit_code)
    return {check["name"]: check["verdict"] for check in report["checks"]}


@pytest.mark.parametrize("series", [False, True])
def test_plugin_reads_ranges_across_parts(cluster: Cluster, tmp_path: Path, series: bool) -> None:
    fine_body = """
      for (int64_t step = first_step_index; step < first_step_index + step_count; ++step) {
        double range[700];
        if (job.read_input_range(job.input_store, "air_temperature", 3 * step, 700, range))
          return 1;
        state[0] += range[7 * step];
        state[1] += range[699];
      }"""
    compile_slab_plugin(tmp_path, fine_body, C_CREATE_BODY, "static PararealConfig job;")
    state = solve_everywhere(cluster, write_job(tmp_path, "slab.so", 100, series))
    values = VALUES.ravel()
    assert list(state) == [np.cumsum(values[::10])[99], np.cumsum(values[699::3])[99]]


def test_river_example(cluster: Cluster, tmp_path: Path) -> None:
    shutil.copytree(REPOSITORY / "models/river", tmp_path / "river")
    job_path = write_job(tmp_path, "river/river.model.py", 6 * RECORD_COUNT)
    expected = np.full(5, 10.0)
    for air in np.repeat(VALUES, 6, axis=0):
        upstream = np.r_[expected[0], expected[:-1]]
        expected = 0.69 * expected + 0.3 * upstream + 0.01 * air
    np.testing.assert_allclose(solve_everywhere(cluster, job_path), expected, rtol=1e-12)
    assert list_verdicts(job_path)["record_steps"] == "passed"


def test_python_indexes_records_as_numpy_does(tmp_path: Path) -> None:
    expression = "air[60:70].sum() + air[-1][3] + air[::-67].sum() + air[5:5].sum() + len(air)"
    write_slab_python_model(tmp_path, f"air = self.air; heat[:] = {expression}", PYTHON_OPEN)
    Client().run("serial", write_job(tmp_path, "slab.model.py", 7), "--raw", tmp_path / "raw")
    assert np.fromfile(tmp_path / "raw/slice_00006.f64")[0] == eval(expression, {"air": VALUES})


def test_model_check_finds_a_wrong_declaration(tmp_path: Path) -> None:
    declaration = 'config.declare_record_steps("air_temperature", range(200), range(1, 201))'
    step_body = "heat += self.air[step_index + 1][:2]"
    write_slab_python_model(tmp_path, step_body, f"{PYTHON_OPEN}; {declaration}")
    verdicts = list_verdicts(write_job(tmp_path, "slab.model.py", 70), exit_code=1)
    assert verdicts["record_steps"] == "failed"


@pytest.mark.parametrize(
    ("init_body", "expected_message"),
    [
        ('config.get_input("air_temperature")', "which is a series; expected read_input_range"),
        (f"{PYTHON_OPEN}; self.air[0]", "outside a solve"),
        (
            'config.declare_record_steps("air_temperature", range(200, 0, -1), range(200))',
            "expected ascending",
        ),
    ],
)
def test_invalid_access_refuses_the_job(
    cluster: Cluster, tmp_path: Path, init_body: str, expected_message: str
) -> None:
    write_slab_python_model(tmp_path, init_body=init_body)
    job_path = write_job(tmp_path, "slab.model.py", 7)
    assert expected_message in cluster.run("submit", job_path, exit_code=2).stderr


def test_ignored_read_beyond_the_input_fails_the_run(cluster: Cluster, tmp_path: Path) -> None:
    fine_body = 'job.read_input_range(job.input_store, "air_temperature", 999, 2, state);'
    compile_slab_plugin(tmp_path, fine_body, C_CREATE_BODY, "static PararealConfig job;")
    run_id = cluster.submit(write_job(tmp_path, "slab.so", 7))
    error = cluster.read_json("wait", run_id, exit_code=1)["error"]
    assert "expected a range within its 1000 values" in error["message"]
