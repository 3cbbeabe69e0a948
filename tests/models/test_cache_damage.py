"""A change to the unpacked files of a bundle in use never reaches a result."""

import mmap
import os
import shutil

import pytest
from support.flux_model import fetch_values
from support.harness import Client
from support.isolation import requires_namespaces
from support.model_builders import SLAB_JOB, compile_slab_plugin, declare_files

pytestmark = requires_namespaces

# Each step adds the number in the optional file `path`.
FINE_BODY = """
fputs("solving\\n", stderr);
usleep(100000 * step_count);
double flux = 0;
FILE* file = fopen("{path}", "r");
if (file && (fscanf(file, "%lf", &flux) != 1 || fclose(file) != 0)) return 1;
state[0] += flux * step_count;
"""
JOB = SLAB_JOB | {"steps": 24, "slices": 12}


@pytest.fixture
def isolation():
    return "namespace"


@pytest.fixture
def environment(model_environment, tmp_path):
    return model_environment | {"PARAREAL_CACHE_DIRECTORY": tmp_path / "cache"}


def write_model(model_directory, layer):
    directory = model_directory if layer == "model" else model_directory.parent
    (path := directory / "flux.txt").write_text("1")
    declare_files(model_directory, paths=[path.name if layer == "model" else str(path)])
    fine_body = FINE_BODY.format(path="/model/flux.txt" if layer == "model" else path)
    compile_slab_plugin(model_directory, fine_body)


def overwrite_flux(cache_directory):
    """Keeps the file's size and modification time."""
    (path,) = cache_directory.rglob("flux.txt")
    status = path.stat()
    path.chmod(0o600)
    path.write_text("9")
    path.chmod(status.st_mode)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def delete_cache(cache_directory):
    shutil.rmtree(cache_directory.rename(cache_directory.with_name("deleted")))


@pytest.mark.parametrize(
    ("layer", "damage_cache"),
    [("model", overwrite_flux), ("environment", overwrite_flux), ("model", delete_cache)],
)
def test_run_completes_with_the_files_of_its_bundle(
    start_cluster, model_directory, environment, make_job, tmp_path, layer, damage_cache
):
    write_model(model_directory, layer)
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250, environment=environment)
    run_id = cluster.submit(make_job(**JOB))
    cluster.wait_for_slices(run_id, 1)
    damage_cache(tmp_path / "cache")
    assert fetch_values(cluster, run_id, tmp_path) == list(range(2, 25, 2))


def test_change_that_keeps_a_file_s_times_reaches_no_result(
    start_cluster, model_directory, environment, make_job, tmp_path
):
    """Like a disk's corruption, a write to a mapped page that is already dirty changes no time."""
    write_model(model_directory, "model")
    (model_directory / "padding").write_bytes(bytes(40_000_000))
    declare_files(model_directory, paths=["flux.txt", "padding"])
    cluster = start_cluster(3, "--heartbeat-interval-ms", 250, environment=environment)
    job_path = make_job(**JOB)
    cluster.run("plan", job_path)
    (path,) = (tmp_path / "cache").rglob("flux.txt")
    path.chmod(0o644)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"1"
        run_id = cluster.submit(job_path)
        cluster.wait_for_slices(run_id, 1)
        mapping[:] = b"9"
        assert fetch_values(cluster, run_id, tmp_path) == list(range(2, 25, 2))


def test_local_command_writes_no_result(model_directory, environment, make_job, tmp_path):
    write_model(model_directory, "model")
    arguments = ("serial", make_job(**JOB), "--raw", tmp_path / "raw")
    with Client(environment=environment).start(*arguments) as process:
        assert "solving\n" in process.stderr
        overwrite_flux(tmp_path / "cache")
        assert "flux.txt" in process.stderr.read()
    assert process.returncode == 1
    assert not list(tmp_path.rglob("*.f64"))


def test_damage_during_a_verification_does_not_count_against_the_run(
    start_cluster, model_directory, environment, make_job, tmp_path
):
    write_model(model_directory, "model")
    cluster = start_cluster(2, environment=environment)
    run_id = cluster.complete_run(make_job(**JOB))
    client = Client(cluster.config_path, {"PARAREAL_CACHE_DIRECTORY": tmp_path / "client"})
    with client.start("verify", run_id, "--serial") as process:
        assert "solving\n" in process.stderr
        overwrite_flux(tmp_path / "client")
        assert "flux.txt" in process.stderr.read()
        assert "FAILED" not in process.stdout.read()
    assert process.returncode != 0


def test_forecast_includes_the_hash_after_each_solve(
    start_cluster, model_directory, environment, make_job
):
    compile_slab_plugin(model_directory)
    (model_directory / "padding").write_bytes(bytes(100_000_000))
    declare_files(model_directory, paths=["padding"])
    cluster = start_cluster(2, environment=environment)
    job_path = make_job(**JOB | {"steps": 1000, "slices": 1000})
    (job,) = cluster.read_json("plan", job_path)["jobs"]
    assert job["serial_duration_s"] > 1  # That of 100 GB/s.
