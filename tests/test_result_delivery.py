"""A command writes each complete result, or fails and keeps it."""

import re
import subprocess

import netCDF4
import pytest
from harness import BINARY_DIRECTORY, Client, Cluster, write_job
from model_builders import SLAB_JOB, compile_slab_plugin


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
        (("step", "time"), '"time"', ("step_", "time_")),
        (("", "-a "), "NULL", ("_", "_-a_")),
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
