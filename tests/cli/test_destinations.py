"""No command replaces an input or a user's file, mixes two results, or discards a result."""

import re
import subprocess
import sys
import uuid
from collections.abc import Callable
from pathlib import Path

import pytest
import xarray
from support.command_models import COUNTER_SCRIPT, read_files, write_command_job, write_counter_job
from support.damaged_netcdf import damage_global_heap
from support.harness import Client, Cluster
from support.isolation import UNISOLATED_ENVIRONMENT
from support.scenarios import TINY_JOB
from support.zarr_results import open_zarr

JobFactory = Callable[..., Path]


@pytest.fixture
def client(tmp_path: Path) -> Client:
    (tmp_path / "tmp").mkdir()
    return Client(environment=UNISOLATED_ENVIRONMENT | {"TMPDIR": tmp_path / "tmp"})


def test_run_on_a_cluster_keeps_the_start_state_of_any_job(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path
) -> None:
    first_path = make_job(**TINY_JOB, name="first")
    cluster.run("run", first_path, "--raw", tmp_path / "out")
    files = read_files(tmp_path / "out", "**/*")
    start = {"path": "out/first/slice_00003.f64", "step": 40, "new_chain": True}
    for job_paths in (
        [make_job(**TINY_JOB, name="first", continue_from=start)],
        [first_path, make_job(**TINY_JOB, name="second", continue_from=start)],
    ):
        process = cluster.run("run", *job_paths, "--raw", tmp_path / "out", exit_code=2)
        assert "would replace an input" in process.stderr
        assert "submitted" not in process.stderr
    assert read_files(tmp_path / "out", "**/*") == files


def test_run_refuses_other_files_before_it_submits(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path
) -> None:
    xarray.Dataset({"sst": ("time", [1.0])}, {"time": [0]}).to_netcdf(tmp_path / "basin.nc")
    (tmp_path / "basin").mkdir()
    (tmp_path / "basin/slice_00004.f64").touch()
    job_path = make_job(**TINY_JOB, name="basin")
    for option in ("--output", "--raw"):
        assert "submitted" not in cluster.run("run", job_path, option, tmp_path, exit_code=2).stderr
    assert "sst" in xarray.load_dataset(tmp_path / "basin.nc")
    for _ in range(2):
        cluster.run("run", job_path, "--output", tmp_path / "results")


@pytest.mark.parametrize(
    "arguments",
    [
        ["serial", "--raw", "next"],
        ["serial", "--output", "next"],
        ["serial", "--restart", "next/slice_00003"],
        ["run", "--nodes", "2", "--output", "."],
    ],
)
def test_command_model_keeps_the_slice_that_it_continues(
    client: Client, tmp_path: Path, arguments: list[str]
) -> None:
    client.run("serial", write_counter_job(tmp_path / "job.toml"), "--output", tmp_path / "next")
    files = read_files(tmp_path / "next", "**/*")
    job = {"steps": 8, "slices": 4, "continue_from": {"path": "next/slice_00003"}}
    job_path = write_command_job(tmp_path / "next.toml", job | {"model": {"directory": "counter"}})
    process = client.run(*arguments, job_path, exit_code=2, cwd=tmp_path)
    assert "would replace an input" in process.stderr
    assert read_files(tmp_path / "next", "**/*") == files


def test_slices_keep_the_users_files_and_no_description_of_another_run(
    client: Client, tmp_path: Path
) -> None:
    directory = tmp_path / "results"
    job_path = write_counter_job(tmp_path / "job.toml")
    other_path = write_counter_job(tmp_path / "other.toml", {"variables": {"increment": 4}})
    client.run("serial", job_path, "--output", directory)
    user_path = directory / "slice_00002/outputs/analysis.txt"
    user_path.write_text("mean")
    files = read_files(directory, "**/*")
    client.run("serial", job_path, "--output", directory)
    client.run("serial", other_path, "--raw", directory, exit_code=2)
    assert read_files(directory, "**/*") == files
    user_path.unlink()
    client.run("serial", other_path, "--raw", directory)
    assert (directory / "slice_00003/state/restart.txt").read_text() == "32\n"
    assert not (directory / "run.json").exists()


@pytest.mark.parametrize("change", ["added", "unconsolidated", "copied"])
def test_zarr_result_does_not_replace_the_users_arrays(
    client: Client, make_job: JobFactory, tmp_path: Path, change: str
) -> None:
    job_path, path = make_job(**TINY_JOB), tmp_path / "result.zarr"
    for _ in range(2):
        client.run("serial", job_path, "--output", path)
    dataset = open_zarr(path).load()
    if change == "copied":
        dataset["temperature"] += 1
        dataset.to_zarr(path, mode="w")
    else:
        dataset["anomaly"] = dataset.temperature - 1
        dataset[["anomaly"]].to_zarr(path, mode="a", consolidated=change == "added")
    files = read_files(path, "**/*")
    client.run("serial", job_path, "--output", path, exit_code=2)
    assert read_files(path, "**/*") == files


def test_in_process_run_has_a_default_destination(
    client: Client, make_job: JobFactory, tmp_path: Path
) -> None:
    client.run("run", make_job(**TINY_JOB, name="basin"), "--in-process", cwd=tmp_path)
    assert xarray.load_dataset(tmp_path / "parareal-results/basin.nc").sizes["time"] == 4


def test_temporary_cluster_keeps_the_slices_of_a_failed_run(client: Client, tmp_path: Path) -> None:
    job_path = write_counter_job(tmp_path / "job.toml", script=COUNTER_SCRIPT + "[ $step -lt 8 ]\n")
    messages = client.run("run", job_path, "--nodes", 2, exit_code=1, cwd=tmp_path).stderr
    (directory,) = re.findall("cluster up --directory (.*)", messages)
    (run_id,) = re.findall("submitted job as (.*)", messages)
    client.run("cluster", "up", "--directory", directory)
    try:
        options = ["--config", Path(directory, "client.toml"), "--partial"]
        client.run("fetch", run_id, *options, "--output", tmp_path / "saved")
    finally:
        client.run("cluster", "down", "--directory", directory)
    assert (tmp_path / "saved/slice_00002/state/restart.txt").read_text() == "18\n"


def test_ensemble_is_not_mixed_with_the_members_of_another(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2, environment=UNISOLATED_ENVIRONMENT)
    run_ids = {}
    for name, step_counts in (("first", [4, 8, 12]), ("second", [16, 20])):
        table = {"values": {"steps": step_counts}}
        job_path = write_counter_job(tmp_path / f"{name}.toml", ensemble=table)
        run_ids[name] = cluster.run("submit", job_path).stdout.split()
        cluster.run("wait", "--ensemble", name)
    options = ["--output", tmp_path / "results", "--partial"]
    for _ in range(2):
        cluster.run("fetch", "--ensemble", "first", *options)
    files = read_files(tmp_path / "results", "**/*")
    cluster.run("delete", run_ids["first"][1])
    for name, member in (("second", "member_002"), ("first", "member_001")):
        assert member in cluster.run("fetch", "--ensemble", name, *options, exit_code=2).stderr
    assert read_files(tmp_path / "results", "**/*") == files


def test_bound_of_an_ensemble_covers_its_rounded_means(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path
) -> None:
    name, path = uuid.uuid4().hex, tmp_path / "result.nc"
    output = {"means": 20, "sampling": 10, "precision": "float32"}
    table = {"perturbation": {"count": 2, "amplitude": 0.1}}
    cluster.run("run", make_job(**TINY_JOB, name=name, output=output, ensemble=table))
    summary = cluster.read_json("fetch", "--ensemble", name, "--output", path)
    assert summary["error_bound"] == xarray.load_dataset(path).error_bound.max() > 0


def test_repeated_ensemble_has_the_settings_of_its_earlier_members(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path
) -> None:
    name, path = uuid.uuid4().hex, tmp_path / "result.nc"
    for values in ({"model.seed": [1, 2]}, {"model.seed": [1, 2, 3], "slices": [4, 4, 2]}):
        job_path = make_job(**TINY_JOB, name=name, ensemble={"values": values})
        cluster.run("submit", job_path, "--request-id", name)
    cluster.run("wait", "--ensemble", name)
    cluster.run("fetch", "--ensemble", name, "--output", path)
    assert xarray.load_dataset(path)["slices"].values.tolist() == [4, 4, 2]


def test_run_refuses_one_directory_for_both_forms_of_a_command_model_before_it_submits(
    cluster: Cluster, tmp_path: Path
) -> None:
    job_path = write_counter_job(tmp_path / "job.toml")
    options = ("--output", tmp_path / "out", "--raw", tmp_path / "out")
    process = cluster.run("run", job_path, *options, exit_code=2)
    assert "is given twice" in process.stderr
    assert "submitted" not in process.stderr


def test_damaged_restart_file_is_refused_without_parsing(
    client: Client, make_job: JobFactory, tmp_path: Path
) -> None:
    path = tmp_path / "restart.nc"
    client.run("serial", make_job(**TINY_JOB), "--restart", path)
    damage_global_heap(path)
    job_path = make_job(**TINY_JOB, continue_from={"path": str(path)})
    process = client.run("serial", job_path, "--raw", tmp_path / "raw", exit_code=2)
    assert "do not match its checksum" in process.stderr


def test_damaged_result_is_replaced_only_under_a_given_name(
    client: Client, make_job: JobFactory, tmp_path: Path
) -> None:
    job_path, path = make_job(**TINY_JOB, name="basin"), tmp_path / "basin.nc"
    client.run("serial", job_path, "--output", path)
    damage_global_heap(path)
    process = client.run("run", job_path, "--in-process", "--output", tmp_path, exit_code=2)
    assert "was modified" in process.stderr
    client.run("serial", job_path, "--output", path)
    assert xarray.load_dataset(path).result_status == "complete"


def test_restart_file_that_a_killed_program_had_open_is_accepted(
    client: Client, make_job: JobFactory, tmp_path: Path
) -> None:
    path = tmp_path / "restart.nc"
    client.run("serial", make_job(**TINY_JOB), "--restart", path)
    script = "import netCDF4, os, sys; dataset = netCDF4.Dataset(sys.argv[1], 'a'); os._exit(0)"
    subprocess.run([sys.executable, "-c", script, path], check=True)
    job_path = make_job(**TINY_JOB, continue_from={"path": str(path)})
    client.run("serial", job_path, "--raw", tmp_path / "raw")
