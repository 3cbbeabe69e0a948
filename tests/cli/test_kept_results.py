"""A failed solve keeps its finished slices, and no result replaces what the user still needs."""

import json
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import netCDF4
import pytest
import xarray
from support.command_models import COUNTER_SCRIPT, read_files, write_counter_job
from support.harness import SLOW_JOB, Client, wait_until
from support.isolation import UNISOLATED_ENVIRONMENT
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import TINY_JOB, start_command
from support.zarr_results import open_zarr


@pytest.fixture
def client(tmp_path):
    (tmp_path / "tmp").mkdir()
    return Client(environment=UNISOLATED_ENVIRONMENT | {"TMPDIR": tmp_path / "tmp"})


@pytest.mark.parametrize("result_name", ["result", "counter/result"])
@pytest.mark.parametrize("link_target", ["slice_00003/state/restart.txt", "slice_00003/state"])
def test_result_keeps_the_start_file_to_which_the_model_links(
    client, tmp_path, result_name, link_target
):
    directory = tmp_path / result_name
    client.run("serial", write_counter_job(tmp_path / "job.toml"), "--output", directory)
    files = read_files(directory)
    (tmp_path / "counter/seed").symlink_to(directory / link_target)
    process = client.run("serial", tmp_path / "job.toml", "--output", directory, exit_code=2)
    assert "would replace an input" in process.stderr
    assert read_files(directory) == files


def test_result_in_the_models_directory_can_be_written_again(client, tmp_path):
    for increment in (1, 2):
        job_path = write_counter_job(tmp_path / "job.toml", {"variables": {"increment": increment}})
        client.run("serial", job_path, "--output", tmp_path / "counter/result")
    assert (tmp_path / "counter/result/slice_00003/state/restart.txt").read_text() == "16\n"


@pytest.mark.parametrize("has_digest", [True, False])
def test_only_unchanged_zarr_chunks_are_replaced(cluster, make_job, tmp_path, has_digest):
    run_id = cluster.complete_run(make_job(**TINY_JOB))
    path = tmp_path / "a.zarr"

    def write_earlier_result():
        cluster.run("serial", make_job(**TINY_JOB | {"steps": 80}), "--output", path)
        if not has_digest:
            metadata = json.loads((path / ".zmetadata").read_text())
            del metadata["parareal_chunks_sha256"]
            (path / ".zmetadata").write_text(json.dumps(metadata, separators=(",", ":")))
        time.sleep(0.05)  # Longer than a tick of the file system's clock.
        return max((path / "temperature").glob("[0-9]*"))

    chunk_path = write_earlier_result()
    if has_digest:
        chunk_path.touch()  # As `cp -r` may.
    cluster.run("fetch", run_id, "--output", path)
    write_earlier_result().write_bytes(b"changed by the user")
    assert "was modified" in cluster.run("fetch", run_id, "--output", path, exit_code=2).stderr
    assert chunk_path.read_bytes() == b"changed by the user"
    # This solve would outlast the test.
    cluster.run("serial", make_job(**TINY_JOB | {"steps": 10**10}), "--output", path, exit_code=2)


@pytest.mark.parametrize("option", ["--output", "--restart"])
def test_fetch_replaces_only_its_own_netcdf_files(cluster, make_job, tmp_path, option):
    run_id = cluster.complete_run(make_job(**TINY_JOB))
    xarray.Dataset({"sst": ("x", [1.0])}).to_netcdf(tmp_path / "input.nc")
    cluster.run("fetch", run_id, option, tmp_path / "input.nc", exit_code=2)
    assert "sst" in xarray.load_dataset(tmp_path / "input.nc")
    (tmp_path / "result.nc").touch()
    for later_option in (option, "--output", "--restart"):
        cluster.run("fetch", run_id, later_option, tmp_path / "result.nc")


@pytest.fixture
def failing_job_path(make_job, tmp_path):
    """Of 4 slices, of which the last fails."""
    compile_slab_plugin(tmp_path, "if (first_step_index >= 6) return 1; state[0] += step_count;")
    return make_job(**SLAB_JOB | {"name": "slab", "model": {"source": str(tmp_path / "slab.so")}})


def test_failed_run_in_process_writes_its_finished_slices(client, failing_job_path, tmp_path):
    options = ["--in-process", "--output", tmp_path / "results"]
    process = client.run("run", failing_job_path, *options, exit_code=1)
    (path,) = (tmp_path / "results").iterdir()
    assert path.name == "slab.partial.nc" and path.name in process.stderr
    result = xarray.load_dataset(path, decode_times=False)
    assert result.result_status == "partial" and result.step.values.tolist() == [2, 4, 6]


def test_failed_serial_solve_replaces_no_result(client, failing_job_path, make_job, tmp_path):
    options = ["--output", tmp_path / "a.zarr", "--raw", tmp_path / "raw"]
    client.run("serial", make_job(**TINY_JOB), *options)
    files = [read_files(tmp_path / "a.zarr", "**/*"), read_files(tmp_path / "raw", "*")]
    for name in ("partial", "partial-2"):
        client.run("serial", failing_job_path, *options, exit_code=1)
        result = open_zarr(tmp_path / f"a.{name}.zarr")
        assert result.result_status == "partial" and result.step.values.tolist() == [2, 4, 6]
        assert len(list((tmp_path / "raw" / name).glob("*.f64"))) == 3
        assert "3 of 4" in (tmp_path / "raw" / name / "PARTIAL").read_text()
    assert files == [read_files(tmp_path / "a.zarr", "**/*"), read_files(tmp_path / "raw", "*")]


def test_failed_command_model_keeps_its_finished_slices(client, tmp_path):
    job_path = write_counter_job(tmp_path / "job.toml", script=COUNTER_SCRIPT + "[ $step -lt 8 ]\n")
    client.run("serial", job_path, "--output", tmp_path / "result", exit_code=1)
    (directory,) = (tmp_path / "result").iterdir()
    assert (directory / "slice_00002/state/restart.txt").read_text() == "18\n"
    assert "3 of 4" in (directory / "PARTIAL").read_text()


def test_interrupted_run_keeps_the_saved_slices(client, make_job, tmp_path):
    arguments = ["run", make_job(**SLOW_JOB), "--nodes", 2, "--output", tmp_path / "results"]
    with start_command(client, *arguments) as process:
        run_id = next(line for line in process.stderr if line.startswith("submitted")).split()[-1]
        (config_path,) = tmp_path.glob("tmp/*/client.toml")
        cluster = Client(config_path)
        wait_until(lambda: cluster.read_json("status", run_id)["accepted_count"] > 0)
        process.send_signal(signal.SIGINT)
        messages = process.communicate(timeout=60)[1]
    assert re.findall("cluster up --directory (.*)", messages) == [str(config_path.parent)]
    assert any(Path(config_path.parent).glob("node-0/data/*"))


def test_failed_ensemble_fetch_does_not_mix_two_ensembles(cluster, tmp_path):
    def complete_ensemble(name, increments):
        ensemble = {"values": {"model": {"variables": {"increment": increments}}}}
        job_path = write_counter_job(tmp_path / f"{name}.toml", ensemble=ensemble)
        cluster.run("wait", *cluster.run("submit", job_path).stdout.split())

    def read_first_output(member_index):
        return (directory / f"member_00{member_index}/slice_00000/outputs/sum_1.txt").read_text()

    directory = tmp_path / "result"
    complete_ensemble("earlier", [1, 2])
    complete_ensemble("later", [3, 4])
    cluster.run("fetch", "--ensemble", "earlier", "--output", directory)
    # An edited file makes the fetch of the second member fail.
    (directory / "member_001/slice_00000/outputs/sum_2.txt").write_text("edited\n")
    process = cluster.run("fetch", "--ensemble", "later", "--output", directory, exit_code=None)
    assert process.returncode != 0
    outputs = [int(read_first_output(index)) for index in range(2)]
    assert outputs in ([1, 2], [3, 4]), outputs


def test_directory_of_a_partial_ensemble_has_a_label(cluster, tmp_path):
    ensemble = {"values": {"model": {"variables": {"increment": [1, 2]}}}}
    job_path = write_counter_job(tmp_path / "labelled.toml", steps=1, slices=1, ensemble=ensemble)
    run_ids = cluster.run("submit", job_path).stdout.split()
    cluster.run("wait", *run_ids)
    cluster.run("fetch", "--ensemble", "labelled", "--partial", "--output", tmp_path / "complete")
    assert not (tmp_path / "complete/PARTIAL").exists()
    cluster.run("delete", run_ids[1])
    cluster.run("fetch", "--ensemble", "labelled", "--partial", "--output", tmp_path / "partial")
    assert "1 complete" in (tmp_path / "partial/PARTIAL").read_text()


def test_derived_name_replaces_no_restart_file_or_rewritten_result(client, make_job, tmp_path):
    job_path, path = make_job(**TINY_JOB, name="basin"), tmp_path / "basin.nc"
    client.run("serial", job_path, "--restart", path, "--output", tmp_path / "result.nc")
    for _ in range(2):
        content = path.read_bytes()
        client.run("run", job_path, "--in-process", "--output", tmp_path, exit_code=2)
        assert path.read_bytes() == content
        xarray.load_dataset(tmp_path / "result.nc").assign(anomaly=1).to_netcdf(path)


@pytest.mark.parametrize("value", [1.5, 1])
def test_derived_name_replaces_no_result_with_an_appended_variable(
    client, make_job, tmp_path, value
):
    output = {"means": 20, "sampling": 10, "snapshots": 20, "precision": "float32"}
    job_path = make_job(**TINY_JOB, name="basin", output=output)
    for _ in range(2):
        client.run("run", job_path, "--in-process", "--output", tmp_path)
    xarray.Dataset({"anomaly": value}).to_netcdf(tmp_path / "basin.nc", mode="a")
    client.run("run", job_path, "--in-process", "--output", tmp_path, exit_code=2)
    assert "anomaly" in xarray.load_dataset(tmp_path / "basin.nc")


def overwrite_temperature(path):
    with netCDF4.Dataset(path, "r+") as file:
        file["temperature"][:] = 99


@pytest.mark.parametrize("is_copy", [False, True])
def test_derived_name_replaces_no_result_that_was_edited_in_place(
    client, make_job, tmp_path, is_copy
):
    arguments = ["run", make_job(**TINY_JOB, name="basin"), "--in-process", "--output", tmp_path]
    client.run(*arguments)
    if is_copy:
        shutil.copyfile(tmp_path / "basin.nc", tmp_path / "copy.nc").replace(tmp_path / "basin.nc")
    overwrite_temperature(tmp_path / "basin.nc")
    assert "was modified" in client.run(*arguments, exit_code=2).stderr
    assert xarray.load_dataset(tmp_path / "basin.nc").temperature.max() == 99


def test_derived_name_replaces_a_copy_only_if_its_bytes_are_unchanged(client, make_job, tmp_path):
    arguments = ["run", make_job(**TINY_JOB, name="basin"), "--in-process", "--output", tmp_path]
    path = tmp_path / "basin.nc"
    client.run(*arguments)
    shutil.copyfile(path, tmp_path / "copy.nc").replace(path)
    client.run(*arguments)
    assert list(tmp_path.glob("basin.nc*")) == [path]
    value = xarray.load_dataset(path).temperature.max().values.tobytes()
    assert value in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(value, bytes(len(value))))
    assert "was modified" in client.run(*arguments, exit_code=2).stderr


def test_derived_name_keeps_backups_of_results_of_0_5_0(client, make_job, tmp_path):
    job_path = make_job(
        **TINY_JOB, name="basin", output={"means": 20, "sampling": 10, "snapshots": 20}
    )
    arguments = ["run", job_path, "--in-process", "--output", tmp_path]
    client.run(*arguments)
    paths = list(tmp_path.glob("basin*.nc"))
    assert len(paths) == 2
    for number in (1, 2):
        for path in paths:
            overwrite_temperature(path)
            with netCDF4.Dataset(path, "r+") as file:
                file.source = "parareal 0.5.0"
        contents = [path.read_bytes() for path in paths]
        assert f"basin.nc.~{number}~" in client.run(*arguments).stderr
        assert [Path(f"{path}.~{number}~").read_bytes() for path in paths] == contents
        assert all(xarray.load_dataset(path).temperature.max() < 99 for path in paths)


def test_derived_name_keeps_a_backup_of_a_file_that_appears_during_the_solve(
    client, make_job, tmp_path
):
    fine_body = f"""FILE* file = fopen("{tmp_path}/slab.nc", "w");
                    fputs("notes", file); fclose(file);"""
    compile_slab_plugin(tmp_path, fine_body)
    model = {"source": str(tmp_path / "slab.so")}
    job_path = make_job(**SLAB_JOB | {"name": "slab", "model": model})
    client.run("run", job_path, "--in-process", "--no-isolation", "--output", tmp_path)
    assert (tmp_path / "slab.nc.~1~").read_text() == "notes"
    assert xarray.load_dataset(tmp_path / "slab.nc").result_status == "complete"


def test_derived_name_replaces_no_subset_of_a_result(client, make_job, tmp_path):
    arguments = ["run", make_job(**TINY_JOB, name="basin"), "--in-process", "--output", tmp_path]
    client.run(*arguments)
    path = tmp_path / "basin.nc"
    subprocess.run(
        ["cdo", "-s", "--no_history", "selname,temperature", path, tmp_path / "subset.nc"],
        check=True,
    )
    content = (tmp_path / "subset.nc").replace(path).read_bytes()
    client.run(*arguments, exit_code=2)
    assert path.read_bytes() == content


@pytest.mark.parametrize("earlier_increment", [1, 2])
def test_fetch_keeps_a_released_state_only_if_it_is_that_of_the_slice(
    cluster, tmp_path, earlier_increment
):
    directory = tmp_path / "result"

    def write_job(increment, **keys):
        model = {"variables": {"increment": increment}}
        return write_counter_job(tmp_path / "job.toml", model, **keys)

    cluster.run("serial", write_job(earlier_increment), "--output", directory)
    state_path = directory / "slice_00000/state/restart.txt"
    assert state_path.exists()
    # As another release would encode it.
    description_path = directory / "slice_00000/slice.json"
    description_path.write_text(json.dumps(json.loads(description_path.read_text())))
    run_id = cluster.complete_run(write_job(1, keep_every_slices=4))
    assert cluster.read_json("fetch", run_id, "--output", directory)["released_slice_count"] == 3
    assert state_path.exists() == (earlier_increment == 1)
