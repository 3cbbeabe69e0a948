"""A command writes each complete result, or fails and keeps it."""

import re
import subprocess

import netCDF4
import pytest
from support.harness import BINARY_DIRECTORY, SLOW_JOB, Client, Cluster, write_job
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import TINY_JOB


def test_run_gives_each_series_of_each_job_its_own_file(cluster, make_job, tmp_path):
    job_paths = [
        make_job(name="study", output={"means": 100, "sampling": 1, "snapshots": 200}),
        make_job(name="study.snapshots"),
    ]
    for index, paths in enumerate([job_paths, job_paths[::-1]]):
        cluster.run("run", *paths, "--output", tmp_path / str(index))
        assert len(list((tmp_path / str(index)).iterdir())) == 3


def test_temporary_cluster_keeps_a_result_that_was_not_written(make_job, tmp_path):
    (tmp_path / "results/job.nc").mkdir(parents=True)
    client = Client(environment={"TMPDIR": tmp_path})
    options = ["--nodes", 2, "--output", tmp_path / "results"]
    process = client.run("run", make_job(name="job"), *options, exit_code=2)
    (directory,) = tmp_path.glob("parareal-*")
    assert f"parareal cluster up --directory {directory}" in process.stderr
    cluster = Cluster(directory)
    cluster.start_nodes()
    try:
        run_id = re.search(r"submitted job as (\w+)", process.stderr)[1]
        assert cluster.read_json("verify", run_id, "--serial")["verified"]
    finally:
        cluster.stop_nodes()


@pytest.mark.parametrize(
    ("names", "dimension", "expected_names"),
    [
        (("C/N", "C_N"), '"x"', ("C_N", "C_N_")),
        (("step", "time"), '"time"', ("step_", "time__")),
        (("", "-a "), "NULL", ("__", "_-a_")),
        (("x", "y"), '"x"', ("x_", "y")),
        (("a b", "1+é"), '"x"', ("a b", "1+é")),
    ],
)
def test_any_field_name_can_be_written(
    model_directory, model_environment, tmp_path, names, dimension, expected_names
):
    calls = "".join(
        f"""callback(host, &(PararealField){{.name = "{name}", .dimension_names = {{{dimension}}},
                                             .array = {{.rank = 1, .shape = {{1}}}}}});"""
        for name in names
    )
    header = f"""static int32_t describe_fields(void* instance, PararealFieldCallback callback,
                                                void* host) {{ {calls} return 0; }}"""
    members = ".describe_fields = describe_fields"
    compile_slab_plugin(model_directory, header=header, members=members)
    job_path = write_job(tmp_path / "job.toml", **SLAB_JOB)
    Client(environment=model_environment).run("serial", job_path, "--output", tmp_path / "job.nc")
    with netCDF4.Dataset(tmp_path / "job.nc") as dataset:
        assert [dataset[name][-1, 0] for name in expected_names] == [8, 0]


def test_failed_write_to_standard_output_fails_the_command(make_job):
    command = ["sh", "-c", '"$@" > /dev/full', "sh", BINARY_DIRECTORY / "parareal", "serial"]
    arguments = [make_job(), "--step", "1"]
    process = subprocess.run([*command, *arguments], capture_output=True, text=True, check=False)
    assert process.returncode == 2
    assert "cannot write to standard output" in process.stderr


def test_closed_standard_streams_do_not_reach_the_result(
    model_directory, model_environment, tmp_path
):
    fine_body = """struct stat status;
                   if (fstat(STDERR_FILENO, &status) == 0 && S_ISREG(status.st_mode)) abort();
                   state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body, header="#include <sys/stat.h>")
    command = ["sh", "-c", '"$@" >&- 2>&-', "sh", BINARY_DIRECTORY / "parareal", "serial"]
    arguments = [write_job(tmp_path / "job.toml", **SLAB_JOB), "--output", tmp_path / "job.nc"]
    subprocess.run([*command, *arguments], env=model_environment, check=True)
    with netCDF4.Dataset(tmp_path / "job.nc") as dataset:
        assert list(dataset["state"][:, 0]) == [2, 4, 6, 8]


@pytest.mark.parametrize("step_interval", [5, 20])
def test_step_files_of_two_runs_are_not_mixed(cluster, make_job, tmp_path, step_interval):
    long_id, short_id = (
        cluster.complete_run(make_job(**TINY_JOB | {"steps": steps})) for steps in (40, 20)
    )
    cluster.run("fetch", long_id, "--every", 5, "--raw", tmp_path / "raw")
    options = ["--every", step_interval, "--raw", tmp_path / "raw"]
    assert "not part of this result" in cluster.run("fetch", short_id, *options, exit_code=2).stderr


def test_step_files_of_partial_run_keep_their_label(cluster, make_job, tmp_path):
    raw_directory = tmp_path / "raw"
    cancelled_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(cancelled_id, 1)
    cluster.run("cancel", cancelled_id)
    cluster.run("fetch", cancelled_id, "--partial", "--every", 5, "--raw", raw_directory)
    assert (raw_directory / "PARTIAL").exists()
    cluster.run(
        "fetch", cluster.complete_run(make_job(**TINY_JOB)), "--raw", raw_directory, exit_code=None
    )
    paths = list(raw_directory.glob("step_*"))
    assert (raw_directory / "PARTIAL").exists() or not paths, paths


def test_raw_output_keeps_start_state_of_its_job(client, make_job, tmp_path):
    client.run("serial", make_job(**TINY_JOB), "--raw", tmp_path / "raw")
    state_path = tmp_path / "raw/slice_00003.f64"
    start_state = state_path.read_bytes()
    job_path = make_job(
        **TINY_JOB, continue_from={"path": str(state_path), "step": 40, "new_chain": True}
    )
    process = client.run("serial", job_path, "--raw", tmp_path / "raw", exit_code=None)
    assert state_path.read_bytes() == start_state, process


def test_snapshots_of_another_job_do_not_remain_beside_means(client, make_job, tmp_path):
    output = {"means": 10, "sampling": 1}
    means_path, snapshots_path = tmp_path / "study.nc", tmp_path / "study.snapshots.nc"
    client.run(
        "serial", make_job(**TINY_JOB, output=output | {"snapshots": 10}), "--output", means_path
    )
    assert snapshots_path.exists()
    job_path = make_job(**TINY_JOB | {"steps": 80, "output": output})
    process = client.run("serial", job_path, "--output", means_path, exit_code=None)
    assert not snapshots_path.exists() or snapshots_path.name in process.stderr, process


def test_step_index_axis_is_not_marked_as_cf_time(
    model_directory, model_environment, make_job, tmp_path
):
    compile_slab_plugin(model_directory)
    result_path = tmp_path / "result.nc"
    Client(environment=model_environment).run(
        "serial", make_job(**SLAB_JOB), "--output", result_path
    )
    with netCDF4.Dataset(result_path) as result:
        assert "axis" not in result["time"].ncattrs()
        cdo_output = subprocess.check_output(["cdo", "-s", "ntime", result_path])
        assert int(cdo_output.split()[-1]) == len(result["time"])
