"""A model's own caches and logs neither fail its runs nor hide a change of its data."""

import os
import shutil

import numpy as np
import pytest
from support.harness import Client
from support.model_builders import SLAB_JOB, write_slab_python_model
from support.paused_run import HEARTBEAT_OPTIONS, PausedRun, write_flux_model

TIMESTAMPED_CACHE_HEADER = """
import netCDF4

def read_cached_flux(compute_flux):
    if not (path := DIRECTORY / "cache.nc").exists():
        with netCDF4.Dataset(temporary_path := f"{path}.{os.getpid()}", "w") as cache:
            cache.flux, cache.history = compute_flux(), str(time.time())
        os.replace(temporary_path, path)
    with netCDF4.Dataset(path) as cache:
        return cache.flux
"""
WEIGHT_CACHE_HEADER = """
def read_cached_weight():
    if not (path := DIRECTORY / "weight.npy").exists():
        weight = float(os.environ.get("RANDOM_WEIGHT", 1))  # Stands for an unseeded generator.
        np.save(temporary_path := DIRECTORY / f"{os.getpid()}.npy", weight)
        temporary_path.replace(path)
    return np.load(path)

def sum_corrections():
    return sum(float(path.read_text()) for path in DIRECTORY.glob("*.txt"))
"""
KEYED_CACHE_HEADER = """
def read_cached_flux():
    source_path = DIRECTORY / "flux.f64"
    cache_path = DIRECTORY / f"cache_{source_path.stat().st_mtime_ns}"
    if not cache_path.exists():
        np.memmap(source_path, float).tofile(temporary_path := f"{cache_path}.{os.getpid()}")
        os.replace(temporary_path, cache_path)
    return np.memmap(cache_path, float)[0]
"""


@pytest.fixture(autouse=True)
def require_extended_attributes(tmp_path):
    try:
        os.setxattr(tmp_path, "user.test", b"")
    except OSError as error:
        pytest.skip(f"{tmp_path} has no extended attributes: {error}")


@pytest.fixture
def start_paused_run(start_cluster, model_environment, tmp_path):
    return lambda: PausedRun(start_cluster, model_environment, tmp_path)


@pytest.fixture
def fill_cache(model_environment, make_job, tmp_path):
    client = Client(environment=model_environment | {"PAUSE_PATH": tmp_path / "absent"})
    return lambda: client.run("serial", make_job(**SLAB_JOB), "--raw", tmp_path / "serial")


def test_copies_of_a_cache_may_differ_in_their_timestamp(start_paused_run, model_directory):
    init_body = "self.flux = read_cached_flux(lambda: 1)"
    write_flux_model(model_directory, header=TIMESTAMPED_CACHE_HEADER, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "cache.nc").unlink()  # As on a node with its own model directory.
    run.assert_completion()


@pytest.mark.parametrize("is_edited", [False, True], ids=["same_source", "edited_source"])
@pytest.mark.parametrize("is_external", [False, True], ids=["local", "external"])
def test_rebuilt_cache_must_have_the_same_sources(
    start_paused_run, fill_cache, model_directory, tmp_path, is_external, is_edited
):
    source_path = (tmp_path if is_external else model_directory) / "flux.f64"
    np.array([1.0]).tofile(source_path)
    init_body = f'self.flux = read_cached_flux(lambda: np.memmap("{source_path}", float)[0])'
    write_flux_model(model_directory, header=TIMESTAMPED_CACHE_HEADER, init_body=init_body)
    fill_cache()
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "cache.nc").unlink()
    if is_edited:
        np.array([100.0]).tofile(source_path)
        run.assert_failure("cache.nc was edited")
    else:
        run.assert_completion()


@pytest.mark.parametrize("form", ["deleted_input", "missing_input", "added_input", "random_cache"])
def test_cache_hides_no_other_input_that_python_reads(
    start_paused_run, fill_cache, model_directory, tmp_path, form
):
    init_body = "self.flux = read_cached_weight() * sum_corrections()"
    write_flux_model(model_directory, header=WEIGHT_CACHE_HEADER, init_body=init_body)
    (model_directory / "first.txt").write_text("3")
    (model_directory / "second.txt").write_text("-2")
    other_directory = shutil.copytree(model_directory, tmp_path / "other-models")
    if form in ("added_input", "random_cache"):
        fill_cache()  # In the other forms, the validation builds the cache.
    run = start_paused_run()
    run.cluster.stop_nodes()
    if form == "deleted_input":
        (model_directory / "second.txt").unlink()
    else:
        for node_index in range(2):
            run.cluster.configure_node(node_index, model_directory=str(other_directory))
    if form == "missing_input":
        (other_directory / "second.txt").unlink()
        shutil.copy(model_directory / "weight.npy", other_directory)
    elif form == "added_input":
        (other_directory / "obsolete.txt").write_text("100")
    elif form == "random_cache":
        run.cluster.environment["RANDOM_WEIGHT"] = 100
    run.assert_failure("obsolete.txt" if form == "added_input" else "data_files_digest")


@pytest.mark.parametrize("change", ["modification_time", "content", "content_of_foreign_cache"])
def test_source_of_existing_keyed_cache_is_covered(
    start_paused_run, fill_cache, model_directory, change
):
    source_path = model_directory / "flux.f64"
    np.array([1.0]).tofile(source_path)
    init_body = "self.flux = read_cached_flux()"
    write_flux_model(model_directory, header=KEYED_CACHE_HEADER, init_body=init_body)
    if change == "content_of_foreign_cache":
        np.array([1.0]).tofile(model_directory / f"cache_{source_path.stat().st_mtime_ns}")
    else:
        fill_cache()
    run = start_paused_run()
    run.cluster.stop_nodes()
    if change == "modification_time":
        source_path.touch()
        run.assert_completion()
    else:
        np.array([100.0]).tofile(source_path)
        run.assert_failure("after the job was submitted")


@pytest.mark.parametrize("writer", ["constructor", "solver"])
def test_edit_of_a_file_that_the_model_created_is_refused(
    start_paused_run, fill_cache, model_directory, writer
):
    creation = "(PATH.exists() or np.ones(1).tofile(PATH) or True)"
    flux = 'np.memmap(PATH, float, "r")[0] if PATH.exists() else 1'
    write_flux_model(
        model_directory,
        f"({creation} and self.flux)",
        header='PATH = DIRECTORY / "flux.f64"',
        init_body=f"{creation if writer == 'constructor' else 'pass'}; self.flux = {flux}",
    )
    fill_cache()
    run = start_paused_run()
    run.cluster.stop_nodes()
    np.array([100.0]).tofile(model_directory / "flux.f64")
    run.assert_failure("flux.f64 was edited")


def test_solver_may_store_a_cache_after_the_probed_steps(start_paused_run, model_directory):
    write_flux_model(
        model_directory,
        '(CACHE_PATH.open("a").close() or 1)',
        header='CACHE_PATH = DIRECTORY / "weights.bin"',
        first_step_index=2,
        # The condition on PAUSE_PATH lets the run reach its pause.
        init_body='os.path.exists(os.environ["PAUSE_PATH"]) or CACHE_PATH.read_bytes()',
    )
    run = start_paused_run()
    run.cluster.stop_nodes()
    run.assert_completion()


def test_solver_may_store_a_cache_for_constructors(
    start_cluster, model_environment, model_directory
):
    write_slab_python_model(
        model_directory,
        'heat += 1; CACHE_PATH.exists() or CACHE_PATH.open("a").close()',
        init_body="CACHE_PATH.exists() and CACHE_PATH.read_bytes()",
        header='CACHE_PATH = DIRECTORY / "weights.bin"',
    )
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS, environment=model_environment)
    status = cluster.wait_for_state(cluster.submit_by_http(SLAB_JOB), "complete", "failed")
    assert status["state"] == "complete", status["error"]


@pytest.mark.parametrize("mode", ["a", "w"])
def test_added_data_file_is_refused_although_the_constructor_writes_a_log(
    start_paused_run, model_directory, mode
):
    np.array([1.0]).tofile(model_directory / "flux_1.f64")
    init_body = (
        f'(DIRECTORY / "model.log").open("{mode}").close();'
        ' self.flux = np.memmap(max(DIRECTORY.glob("flux_*.f64")), float)[0]'
    )
    write_flux_model(model_directory, init_body=init_body)
    run = start_paused_run()
    run.cluster.stop_nodes()
    np.array([100.0]).tofile(model_directory / "flux_2.f64")
    run.assert_failure("flux_2.f64 was added")


@pytest.mark.parametrize("source", ["data_directory", "model_code", "swapped_files"])
def test_outdated_cache_is_refused(start_paused_run, fill_cache, model_directory, tmp_path, source):
    def install_model(flux):
        path = model_directory / ("slab.d/flux.f64" if source == "data_directory" else "flux.f64")
        expression = str(flux)
        if source != "model_code":
            path.parent.mkdir(exist_ok=True)
            np.array([flux]).tofile(path)
            expression = f'np.memmap("{path}", float)[0]'
        if source == "swapped_files":
            np.array([101 - flux]).tofile(model_directory / "wind.f64")
            expression += ' + 0 * np.memmap(DIRECTORY / "wind.f64", float)[0]'
        init_body = f"self.flux = read_cached_flux(lambda: {expression})"
        write_flux_model(model_directory, header=TIMESTAMPED_CACHE_HEADER, init_body=init_body)

    install_model(100.0)
    fill_cache()
    outdated_path = (model_directory / "cache.nc").rename(tmp_path / "outdated.nc")
    install_model(1.0)
    run = start_paused_run()
    run.cluster.stop_nodes()
    outdated_path.rename(model_directory / "cache.nc")  # As on a node with its own directory.
    run.assert_failure("cache.nc was edited")


def test_keyed_caches_with_equal_bytes_match_after_an_edit_of_the_model(
    start_paused_run, fill_cache, model_directory
):
    np.ones(1).tofile(model_directory / "flux.f64")
    init_body = "self.flux = read_cached_flux()"
    write_flux_model(model_directory, header=KEYED_CACHE_HEADER, init_body=init_body)
    fill_cache()
    write_flux_model(model_directory, header=KEYED_CACHE_HEADER, init_body=init_body + "  # W/m2")
    run = start_paused_run()
    run.cluster.stop_nodes()
    (model_directory / "flux.f64").touch()
    run.assert_completion()
