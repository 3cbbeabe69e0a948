"""Further changes that a fingerprint misses, and valid files that it takes for changed ones."""

import json
import os
from pathlib import Path

import numpy as np
import pytest
from support.harness import Client
from support.model_builders import SLAB_JOB, compile_library, write_slab_python_model
from support.paused_run import HEARTBEAT_OPTIONS, PausedRun, write_flux_model
from support.scenarios import assert_promise, known_issue
from upgrade.stored_cluster import RELEASE_DIRECTORY, extract_archive, start_stored_cluster

HEADER = """
import ctypes

def start_server(model, script):
    server = subprocess.Popen(script, shell=True, cwd=DIRECTORY, stdin=-1, stdout=-1, text=True)
    model.server, model.flux = server, float(server.stdout.readline())

def read_cached_flux():
    if not (path := DIRECTORY / "cache.txt").exists():
        # The variable stands for a server from which the model downloads the flux.
        flux = float(os.environ.get("FLUX", 1))
        np.savetxt(temporary_path := f"{path}{os.getpid()}", [flux])
        os.replace(temporary_path, path)
    return float(subprocess.check_output(["cat", path]))

def read_flux_slowly():
    if not (marker_path := DIRECTORY.parent / "probed").exists():
        marker_path.touch()
        time.sleep(6)
    return np.loadtxt(DIRECTORY / "flux.txt")
"""
TEXT_CACHE_HEADER = """
def read_cached_flux():
    if not (path := DIRECTORY / "cache.txt").exists():
        temporary_path = DIRECTORY / str(os.getpid())
        temporary_path.write_text(f'{(DIRECTORY / "flux.txt").read_text()} {time.time()}')
        temporary_path.replace(path)
    return float(path.read_text().split()[0])
"""
TIMESTAMPED_CACHE_INIT_BODY = (
    '(path := DIRECTORY / "cache.txt").exists() or path.write_text(str(time.time()))'
    "; path.read_text()"
)


def assert_one_version(run):
    _, values = run.finish_run()
    assert_promise(values[-1] == len(values), f"the saved slices have heat={values}")


@pytest.fixture
def start_stopped_run(start_cluster, model_environment, tmp_path):
    """The function returns a PausedRun whose nodes are stopped."""

    def start_run(**variables):
        run = PausedRun(start_cluster, model_environment | variables, tmp_path)
        run.cluster.stop_nodes()
        return run

    return start_run


@pytest.fixture
def require_extended_attributes(tmp_path):
    try:
        os.setxattr(tmp_path, "user.test", b"")
    except OSError as error:
        pytest.skip(f"{tmp_path} has no extended attributes: {error}")


@known_issue("wrong-10")
@pytest.mark.parametrize(
    "options, new_name",
    [
        pytest.param({"flux": 'np.loadtxt(DIRECTORY / "flux.txt")'}, "flux.txt", id="solver_input"),
        pytest.param(
            {"init_body": 'start_server(self, "exec 3<>flux.txt; cat <&3; read x")'},
            "flux.txt",
            id="input_that_a_persistent_child_opens_for_update",
        ),
        pytest.param(
            {"init_body": 'start_server(self, "read y <new.txt; echo ${y:-1}; read x")'},
            "new.txt",
            id="added_input_of_a_persistent_child",
        ),
        pytest.param(
            {"flux": "read_flux_slowly()", "first_step_index": 0}, "flux.txt", id="slow_first_steps"
        ),
    ],
)
def test_changed_file_fails_the_run(start_stopped_run, model_directory, options, new_name):
    write_flux_model(model_directory, header=HEADER, **options)
    (model_directory / "flux.txt").write_text("1\n")
    run = start_stopped_run()
    (model_directory / new_name).write_text("100\n")
    assert_one_version(run)


@known_issue("wrong-10")
def test_edit_of_an_unhashed_block_fails_the_run(start_stopped_run, model_directory):
    # Of a file between 1 and 2 GiB, every second block of 64 KiB is hashed.
    offset = 64 << 10
    command = f"dd if=archive.bin bs=1 skip={offset} count=3 status=none"
    init_body = f"self.flux = float(subprocess.check_output({command.split()}, cwd=DIRECTORY))"
    write_flux_model(model_directory, init_body=init_body)
    with open(model_directory / "archive.bin", "wb") as file:
        file.truncate((1 << 30) + 1)  # A sparse file.
        os.pwrite(file.fileno(), b"001", offset)
        run = start_stopped_run()
        os.pwrite(file.fileno(), b"100", offset)
    assert_one_version(run)


@known_issue("wrong-10")
def test_changed_library_with_an_outdated_build_id_fails_the_run(
    start_stopped_run, model_directory
):
    init_body = 'self.flux = ctypes.CDLL(DIRECTORY / "libflux.so").get_flux()'
    write_flux_model(model_directory, header=HEADER, init_body=init_body)
    (model_directory / "slab.build-id").write_text("1")
    compile_library(model_directory / "libflux.so", "int get_flux(void) { return 1; }")
    run = start_stopped_run()
    compile_library(model_directory / "libflux.so", "int get_flux(void) { return 100; }")
    assert_one_version(run)


@known_issue("wrong-10")
def test_changed_numpy_fails_the_run(start_stopped_run, model_directory, tmp_path):
    original_directory = Path(np.__file__).parent
    (directory := tmp_path / "site-packages/numpy").mkdir(parents=True)
    for path in original_directory.iterdir():
        if path.name not in ("__init__.py", "__pycache__"):
            (directory / path.name).symlink_to(path)
    source = (original_directory / "__init__.py").read_text()
    (directory / "__init__.py").write_text(source + "\nFLUX = 1")
    write_flux_model(model_directory, "np.FLUX")
    run = start_stopped_run(PYTHONPATH=directory.parent)
    (directory / "__init__.py").write_text(source + "\nFLUX = 100")
    assert_one_version(run)


@known_issue("wrong-10")
def test_changed_platform_library_fails_the_run(start_stopped_run, model_directory, tmp_path):
    # is_platform_file treats a directory .cache like /usr/lib, which a test may not change.
    (path := tmp_path / ".cache/libflux.so").parent.mkdir()
    compile_library(path, "int get_flux(void) { return 1; }")
    init_body = f'self.flux = ctypes.CDLL("{path}").get_flux()'
    write_flux_model(model_directory, header=HEADER, init_body=init_body)
    run = start_stopped_run()
    compile_library(path, "int get_flux(void) { return 100; }")
    assert_one_version(run)


@known_issue("wrong-10")
@pytest.mark.usefixtures("require_extended_attributes")
def test_cache_of_a_changed_download_fails_the_run(start_stopped_run, model_directory):
    write_flux_model(model_directory, header=HEADER, init_body="self.flux = read_cached_flux()")
    run = start_stopped_run()
    (model_directory / "cache.txt").unlink()  # As on a node with its own model directory.
    run.cluster.environment["FLUX"] = 100
    assert_one_version(run)


@known_issue("wrong-10")
@pytest.mark.usefixtures("require_extended_attributes")
def test_deleted_input_of_a_c_library_fails_the_run_that_built_a_cache(
    start_stopped_run, model_directory
):
    init_body = (
        'file = ctypes.CDLL(None).fopen(bytes(DIRECTORY / "correction.txt"), b"r")'
        "; self.flux = read_cached_flux() * (1 if file else 100)"
    )
    write_flux_model(model_directory, header=HEADER, init_body=init_body)
    (model_directory / "correction.txt").write_text("1")
    run = start_stopped_run()
    (model_directory / "correction.txt").unlink()
    assert_one_version(run)


@known_issue("wrong-10")
@pytest.mark.parametrize("writer", ["constructor", "solver"])
def test_cache_needs_no_extended_attributes(start_stopped_run, model_directory, writer):
    init_body = "self.flux = 1; CACHE_PATH.exists() and np.memmap(CACHE_PATH, mode='r')"
    header = 'CACHE_PATH = DIRECTORY / "cache.txt"'
    write_flux_model(model_directory, header=header, init_body=init_body)
    # A file that the test writes equals the model's own on a file system without the attributes.
    if writer == "constructor":
        (model_directory / "cache.txt").write_text("flux=1 created=01:00")
    run = start_stopped_run()
    (model_directory / "cache.txt").write_text("flux=1 created=02:00")
    message, _ = run.finish_run()
    assert_promise(not message, message)


@known_issue("wrong-10")
def test_solver_may_write_a_log_that_the_constructor_opened_for_update(
    model_environment, model_directory, make_job, tmp_path
):
    write_slab_python_model(
        model_directory,
        "heat += 1; self.log_file.write(b'step')",
        'self.log_file = open(DIRECTORY / "model.log", "r+b", buffering=0)',
    )
    (model_directory / "model.log").touch()
    process = Client(environment=model_environment).run(
        "serial", make_job(**SLAB_JOB), "--raw", tmp_path / "raw", exit_code=None
    )
    assert process.returncode == 0 or "move it out of the model directory" in process.stderr
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("wrong-10")
def test_copies_of_a_cache_that_python_reads_may_differ(start_stopped_run, model_directory):
    write_flux_model(model_directory, "1", init_body=TIMESTAMPED_CACHE_INIT_BODY)
    run = start_stopped_run()
    (model_directory / "cache.txt").unlink()  # As on a node with its own model directory.
    message, values = run.finish_run()
    assert values[-1] == len(values), values
    assert_promise(not message, message)


@known_issue("wrong-10")
def test_first_job_may_build_a_cache_from_a_source_that_python_reads(
    start_cluster, model_environment, model_directory
):
    (model_directory / "flux.txt").write_text("1")
    write_slab_python_model(
        model_directory, header=TEXT_CACHE_HEADER, init_body="read_cached_flux()"
    )
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    first_status = cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "complete", "failed")
    cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "complete")
    assert_promise(first_status["state"] == "complete", str(first_status.get("error")))


@known_issue("wrong-10")
def test_continuation_accepts_another_copy_of_a_cache_that_python_reads(
    start_cluster, model_environment, model_directory, make_job
):
    write_slab_python_model(model_directory, init_body=TIMESTAMPED_CACHE_INIT_BODY)
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    (model_directory / "cache.txt").unlink()  # As on a node with its own model directory.
    process = cluster.run("run", make_job(**SLAB_JOB, continue_from=first_id), exit_code=None)
    assert_promise(process.returncode == 0, process.stdout + process.stderr)


@known_issue("wrong-10")
def test_changed_library_fails_a_run_of_8fb0f03(tmp_path):
    extract_archive(RELEASE_DIRECTORY / "8fb0f03.tar.xz", tmp_path)
    runs = json.loads((RELEASE_DIRECTORY / "8fb0f03.json").read_text())["runs"]
    [run_id] = [
        run["status"]["run_id"] for run in runs if run["status"]["name"] == "python-unfinished"
    ]
    (directory := tmp_path / "site-packages").mkdir()
    # 0x400 is FE_DOWNWARD on x86-64.
    (directory / "sitecustomize.py").write_text(
        'import ctypes; ctypes.CDLL("libm.so.6").fesetround(0x400)'
    )
    with start_stored_cluster(tmp_path) as cluster:
        cluster.stop_nodes()
        cluster.environment["PYTHONPATH"] = directory
        cluster.start_nodes()
        state = cluster.wait_for_state(run_id, "complete", "failed")["state"]
        assert_promise(state == "failed", "the run has slices with two rounding modes")
