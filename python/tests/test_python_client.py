"""The package against a real cluster, with the executable's serial solve as the oracle."""

import pickle
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy
import parareal
import pytest
from support.harness import (
    BINARY_DIRECTORY,
    REPOSITORY,
    SLOW_JOB,
    SMALL_JOB,
    TIMEOUT_S,
    compute_digests,
    read_state,
    wait_until,
)
from support.model_builders import SLAB_JOB, compile_slab_plugin

EXECUTABLE = BINARY_DIRECTORY / "parareal"
pytestmark = pytest.mark.filterwarnings("ignore::parareal.SubmissionWarning")


@pytest.fixture
def python_client(cluster):
    return parareal.Client(cluster.config_path, executable=EXECUTABLE)


def test_pickled_handles_work_in_another_process_and_omit_the_token(python_client, cluster):
    run = python_client.submit_job(SMALL_JOB)
    ensemble = python_client.submit_ensemble(
        SMALL_JOB | {"ensemble": {"values": {"model.seed": [1, 2]}}}
    )
    content = pickle.dumps((python_client, run, ensemble))
    assert (cluster.config_path.parent / "token").read_bytes().strip() not in content
    script = (
        f"import pickle, sys; sys.path[:] = {sys.path!r}\n"
        "client, run, ensemble = pickle.load(sys.stdin.buffer)\n"
        "runs = [client.get_run(run.run_id), run, *ensemble]\n"
        "print(ensemble.ensemble_id, *(run.wait_until_complete().state for run in runs))"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", script], input=content, timeout=TIMEOUT_S
    )
    assert output.decode().split() == [ensemble.ensemble_id, *4 * ["complete"]]


def test_slices_arrive_in_order_and_within_their_bounds(python_client, client, make_job, tmp_path):
    client.run("serial", make_job(), "--raw", tmp_path / "serial")
    run = python_client.submit_job(SMALL_JOB)
    slices, states = zip(*run.iterate_states(), strict=True)
    assert [accepted.slice_index for accepted in slices] == list(range(16))
    for accepted, state in zip(slices, map(numpy.asarray, states), strict=True):
        path = tmp_path / f"serial/slice_{accepted.slice_index:05}.f64"
        assert state.shape == (6, 12, 16)
        assert abs(state.ravel() - read_state(path)).max() <= accepted.error_bound <= 1e-3

    status = run.wait_until_complete()
    assert status.state == "complete" and status.finished_at >= status.submitted_at
    assert status in python_client.list_runs()
    assert [accepted.sha256 for accepted in run.iterate_slices(15)] == [slices[15].sha256]


@pytest.fixture
def recording_executable(tmp_path):
    """Writes its arguments to a file with the suffix .arguments."""
    wrapper = tmp_path / "parareal"
    wrapper.write_text(f'#!/bin/sh\necho "$@" > "$0.arguments"\nexec "{EXECUTABLE}" "$@"\n')
    wrapper.chmod(0o755)
    return wrapper


def test_executable_chooses_the_request_id_of_a_job_file(cluster, make_job, recording_executable):
    parareal.Client(cluster.config_path, executable=recording_executable).submit_job(make_job())
    assert "--request-id" not in recording_executable.with_suffix(".arguments").read_text()


def test_executable_chooses_the_request_id_of_a_mapping_if_a_node_is_dead(
    start_cluster, recording_executable
):
    cluster = start_cluster(3)
    python_client = parareal.Client(cluster.config_path, executable=recording_executable)
    arguments_path = recording_executable.with_suffix(".arguments")
    python_client.submit_job(SMALL_JOB)
    assert not arguments_path.exists()

    cluster.kill_node(2)
    for client in (cluster.make_client(0), cluster.make_client(1)):
        wait_until(
            lambda client=client: (
                not all(node["alive"] for node in client.read_json("cluster", "status")["nodes"])
            )
        )
    python_client.submit_job(SMALL_JOB)
    assert "--request-id" not in arguments_path.read_text()


def test_dataset_holds_the_accepted_states(python_client, make_job, tmp_path):
    run = python_client.submit_job(make_job())
    (last_slice,) = run.iterate_slices(15)
    with run.open_dataset(tmp_path / "--result.nc") as dataset:
        assert dataset.sizes["time"] == 16
        last_state = dataset.temperature.isel(time=-1).fillna(0)
        assert numpy.array_equal(last_state, run.read_state(last_slice))
    with run.open_dataset(tmp_path / "step.nc", step=0) as dataset:
        assert list(dataset.step) == [0]


def test_dataset_holds_the_selected_part_of_the_means(python_client, make_job, tmp_path):
    run = python_client.submit_job(make_job(output={"means": "10 days", "sampling": "6 hours"}))
    run.wait_until_complete()
    region = {"depth_index": 0, "x": (0, 20000)}
    with run.open_dataset(tmp_path / "a.nc", region=region, variables=["temperature"]) as dataset:
        assert dataset.temperature.shape == (3, 1, 12, 4)
        assert list(dataset.sample_count) == [40, 40, 31]
        assert "ocean_heat_content" not in dataset


def test_mapping_with_netcdf_inputs_is_the_same_job_as_its_file(
    python_client, tmp_path, monkeypatch
):
    relief_path = "/usr/share/ferret-vis/data/etopo60.cdf"
    (tmp_path / 'a "b".cdf').symlink_to(relief_path)
    (tmp_path / "job.toml").write_text(
        f"""
        name = "é 🌊"
        steps = 8
        slices = 2
        model.region = {{ longitude = [-60, -20], latitude = [20, 50] }}
        model.inputs.bathymetry = {{ path = "{relief_path}", variable = "ROSE" }}
        """
    )
    job = tomllib.loads((tmp_path / "job.toml").read_text()) | {"steps": numpy.int64(8)}
    job["model"]["inputs"]["bathymetry"]["path"] = Path('a "b".cdf')
    monkeypatch.chdir(tmp_path)

    run = python_client.submit_job("job.toml", request_id="--python-inputs")
    assert python_client.submit_job(job, request_id="--python-inputs").run_id == run.run_id
    assert run.wait_until_complete().name == "é 🌊"


def test_state_file_is_relative_to_working_directory(
    python_client, cluster, make_job, tmp_path, monkeypatch
):
    cluster.run("serial", make_job(), "--step", 10, "--restart", tmp_path / "restart.nc")
    monkeypatch.chdir(tmp_path)
    run = python_client.submit_job(SMALL_JOB | {"continue_from": {"path": "restart.nc"}})
    assert run.wait_until_complete().state == "complete"


def test_documented_example_runs(cluster, tmp_path, monkeypatch, capsys):
    example = (REPOSITORY / "docs/python.md").read_text().split("```python")[1].split("```")[0]
    monkeypatch.setenv("PARAREAL_CONFIG", str(cluster.config_path))
    monkeypatch.setenv("PARAREAL_EXECUTABLE", str(EXECUTABLE))
    monkeypatch.chdir(tmp_path)
    exec(example, {})
    *slice_lines, mean_temperature = capsys.readouterr().out.splitlines()
    assert len(slice_lines) == 16 and 0 < float(mean_temperature) < 40


def test_refusal_names_the_cause(python_client, make_job, tmp_path):
    for job in (SMALL_JOB | {"slices": 5000}, make_job(slices=5000)):
        with pytest.raises(parareal.RefusedError, match=r"slices=5000 .* 4096"):
            python_client.submit_job(job)
    with pytest.raises(parareal.RefusedError, match=r"absent\.toml"):
        python_client.submit_job(tmp_path / "absent.toml")
    with pytest.raises(parareal.RefusedError, match="cannot hold"):
        python_client.submit_job(SMALL_JOB | {"tolerance": float("nan")})
    with pytest.raises(parareal.RefusedError, match="names no run"):
        python_client.get_run("../cluster").get_status()


def test_unfinished_run_is_never_presented_as_complete(python_client, tmp_path):
    with pytest.warns(parareal.SubmissionWarning, match="serial time"):
        run = python_client.submit_job(SMALL_JOB | SLOW_JOB)
    try:
        next(run.iterate_slices())
        with pytest.raises(TimeoutError, match="of 500 slices"):
            run.wait_until_complete(timeout_s=0.1)
    finally:
        assert run.cancel().state == "cancelled"
    with pytest.raises(parareal.RunFailedError, match="cancelled"):
        list(run.iterate_slices())
    with pytest.raises(parareal.PararealError, match="partial"):
        run.fetch_netcdf(tmp_path / "result.nc")
    assert run.fetch_netcdf(tmp_path / "result.nc", partial=True).exists()
    run.delete()
    with pytest.raises(parareal.RefusedError):
        run.get_status()
    run.delete()  # It is safe to repeat.


def test_iteration_resumes_when_its_node_is_killed(start_cluster, make_job, tmp_path, monkeypatch):
    cluster = start_cluster(5)
    keys = SLOW_JOB | {"steps": 200, "slices": 20}
    cluster.run("serial", make_job(**keys), "--raw", tmp_path / "serial")
    monkeypatch.setattr("random.sample", lambda urls, count: list(urls))  # Node 0 is asked first.
    run = parareal.Client(cluster.config_path).submit_job(SMALL_JOB | keys)
    digests = []
    for accepted in run.iterate_slices():
        digests.append(accepted.sha256)
        if accepted.slice_index == 2:
            cluster.kill_node(0)
    assert digests == compute_digests(tmp_path / "serial")


def test_installed_package_runs_a_job_without_the_checkout(cluster, client, tmp_path):
    shutil.copytree(REPOSITORY / "python", tmp_path / "source")
    options = ["--no-index", "--no-build-isolation", "--no-deps", "--quiet", "--target", "site"]
    subprocess.run(
        [sys.executable, "-m", "pip", "install", *options, "./source"], cwd=tmp_path, check=True
    )
    program = (
        "import importlib.metadata, parareal;"
        f"print(parareal.Client().submit_job({SMALL_JOB}).wait_until_complete().state,"
        "importlib.metadata.version('parareal'))"
    )
    # -S hides every third-party package.
    output = subprocess.check_output(
        [sys.executable, "-S", "-c", program],
        cwd=tmp_path,
        env={"PYTHONPATH": "site", "PARAREAL_CONFIG": cluster.config_path},
        text=True,
    )
    assert output.split() == ["complete", client.run("--version").stdout.split()[-1]]
    assert (tmp_path / "site/parareal/py.typed").exists()


@pytest.mark.parametrize("model", [{"source": Path("models/slab.so")}, {"name": "slab"}])
def test_job_sends_a_model_of_this_host(python_client, model_directory, monkeypatch, model):
    compile_slab_plugin(model_directory, "state[0] += 3 * step_count;")
    monkeypatch.chdir(model_directory.parent)
    monkeypatch.setenv("PARAREAL_MODEL_DIRECTORY", str(model_directory))
    run = python_client.submit_job(SLAB_JOB | {"model": model})
    assert [state[0] for _, state in run.iterate_states()] == [6, 12, 18, 24]
