"""Models written in Python, and states with several variables."""

import os
import re
import subprocess
import sys
import tomllib

import netCDF4
import numpy as np
import parareal
import pytest
from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, Client, format_toml
from support.isolation import DEFAULT_ISOLATION_ENVIRONMENT

ESTUARY_DIRECTORY = REPOSITORY / "models/estuary"
ESTUARY_JOB = ESTUARY_DIRECTORY / "estuary.toml"
ENVIRONMENT = {"PARAREAL_MODEL_DIRECTORY": ESTUARY_DIRECTORY, "PARAREAL_PYTHON": sys.executable}
TOLERANCES = {"temperature": 1e-2, "salinity": 1e-5}


@pytest.fixture
def check_variant(tmp_path):
    """Runs `model check` on the estuary with a method appended to its class."""

    def run_check(method, exit_code, **keys):
        source = (ESTUARY_DIRECTORY / "estuary.model.py").read_text()
        (tmp_path / "estuary.model.py").write_text(f"{source}\n    {method}\n")
        job = tmp_path / "job.toml"
        job.write_text(format_toml(tomllib.loads(ESTUARY_JOB.read_text()) | keys))
        client = Client(environment=ENVIRONMENT | {"PARAREAL_MODEL_DIRECTORY": tmp_path})
        result = client.run("model", "check", job, exit_code=exit_code)
        return result.stdout + result.stderr

    return run_check


def test_each_variable_stays_within_its_own_tolerance(start_cluster, tmp_path):
    cluster = start_cluster(3, environment=ENVIRONMENT)
    run_id = cluster.complete_run(ESTUARY_JOB)
    report = cluster.read_json("verify", run_id, "--serial", "--recompute")
    assert 0 < report["true_error"] <= report["error_bound"] <= 1e-2

    for series in ("means", "states"):
        paths = [tmp_path / f"{source}-{series}.nc" for source in ("cluster", "serial")]
        cluster.run("fetch", run_id, "--series", series, "--output", paths[0])
        cluster.run("serial", ESTUARY_JOB, "--series", series, "--output", paths[1])
        with netCDF4.Dataset(paths[0]) as actual, netCDF4.Dataset(paths[1]) as expected:
            assert [actual[name].units for name in TOLERANCES] == ["degC", "1e-3"]
            for name, tolerance in TOLERANCES.items():
                errors = np.abs(actual[name][:] - expected[name][:]).max(axis=1)
                bounds = actual[actual[name].ancillary_variables][:]
                assert (errors <= bounds).all()
                assert 0 < bounds.max() <= tolerance
            last_record = {name: actual[name][-1].tolist() for name in TOLERANCES}

    run = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal").get_run(
        run_id
    )
    variables = run.read_variables(list(run.iterate_slices())[-1])
    assert {name: values.tolist() for name, values in variables.items()} == last_record

    selection = ["--series", "states", "--variables", "salinity", "--region", "x_index=10:19"]
    cluster.run("fetch", run_id, *selection, "--output", tmp_path / "region.nc")
    with netCDF4.Dataset(tmp_path / "region.nc") as dataset:
        assert "temperature" not in dataset.variables
        assert dataset["salinity"][-1].tolist() == last_record["salinity"][10:20]


def test_example_passes_every_check():
    report = Client(environment=ENVIRONMENT).read_json("model", "check", ESTUARY_JOB)
    assert {check["verdict"] for check in report["checks"]} == {"passed"}


def test_probe_disproves_a_bound_that_holds_only_in_the_unweighted_norm(check_variant):
    method = "def take_steps(self, state, *_): return dict.fromkeys(state, state['temperature'])"
    check_variant(method, 0, tolerances={})
    assert "expected at most L * d + r" in check_variant(method, 1)


@pytest.mark.parametrize(
    ("method", "message"),
    [
        (
            "def __init__(self, config): config.add_variable('salinity', {'x': 1})",
            "unknown key tolerances.salinity",
        ),
        ("def __init__(self, config): raise ValueError('no river')", r"model.py:\d+: no river"),
        ("def __init__(self, config): pass", "add_variable"),
        ("def advance_fine(self", "SyntaxError"),
    ],
)
def test_invalid_model_is_refused_with_the_cause(check_variant, method, message):
    assert re.search(message, check_variant(method, 2))


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("pass", "returned NoneType"),
        ("raise SystemExit(0)", "SystemExit"),
        ("return state | {'salinity': 0.0}", "'salinity' has shape=()"),
    ],
)
def test_failed_solve_is_reported_with_the_cause(check_variant, body, message):
    assert message in check_variant(f"def advance_fine(self, state, *_): {body}", 1)


def test_missing_interpreter_is_named(tmp_path):
    client = Client(environment=ENVIRONMENT | {"PARAREAL_PYTHON": tmp_path / "absent"})
    process = client.run("model", "check", ESTUARY_JOB, exit_code=None)
    assert process.returncode != 0
    assert str(tmp_path / "absent") in process.stderr


def test_tutorial_works_as_written(tmp_path):
    text = (REPOSITORY / "docs/python-model.md").read_text()
    blocks = dict(re.findall(r"```(\w+)\n(.*?)```", text, re.DOTALL))
    (tmp_path / "decay.model.py").write_text(blocks["python"])
    (tmp_path / "decay.toml").write_text(blocks["toml"])
    environment = DEFAULT_ISOLATION_ENVIRONMENT | {
        "PARAREAL_PYTHON": sys.executable,
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
    }
    subprocess.run(
        ["sh", "-ec", blocks["sh"]], cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S
    )
    assert len(list((tmp_path / "results").glob("*.nc"))) == 1
