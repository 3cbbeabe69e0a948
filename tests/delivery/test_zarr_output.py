"""`--output NAME.zarr` writes what `--output NAME.nc` does."""

import resource
import signal
from collections.abc import Callable
from pathlib import Path

import pytest
from support.harness import Client, Cluster, wait_until
from support.zarr_results import assert_same_content, open_zarr

MakeJob = Callable[..., Path]


@pytest.mark.parametrize(
    ("output", "options"),
    [
        (None, []),
        (None, ["--every", 3]),  # Over 1024 records, so that `time` has two chunks.
        (None, ["--step", 7, "--region", "depth_index=0", "--variables", "temperature"]),
        ({"means": "5 days", "sampling": "day", "snapshots": 700}, []),
        ({"means": "month", "precision": "float32", "compression": True}, []),
        ({"snapshots": "day", "compression": True, "region": {"x_index": [2, 6]}}, []),
    ],
)
def test_fetch_writes_the_content_of_the_netcdf_file(
    cluster: Cluster, make_job: MakeJob, tmp_path: Path, output: dict | None, options: list
) -> None:
    keys = {"output": output} if output else {}
    run_id = cluster.complete_run(make_job(name='Golfström "1"', **keys))
    for name in ("result.nc", "result.zarr"):
        cluster.run("fetch", run_id, "--output", tmp_path / name, *options)
    netcdf_paths = list(tmp_path.glob("*.nc"))
    assert len(netcdf_paths) == len(list(tmp_path.glob("*.zarr"))) > 0
    for path in netcdf_paths:
        assert_same_content(path.with_suffix(".zarr"), path)


def test_replaces_only_an_earlier_result(client: Client, make_job: MakeJob, tmp_path: Path) -> None:
    path = tmp_path / "result.zarr"
    client.run("serial", make_job(), "--output", path)
    client.run("serial", make_job(slices=2), "--output", f"{path}/")
    assert open_zarr(path).sizes["time"] == 2
    assert len(list((path / "temperature").glob("[0-9]*"))) == 2

    (path / "notes.txt").write_text("kept")
    assert "did not write" in client.run("serial", make_job(), "--output", path, exit_code=2).stderr
    assert (path / "notes.txt").read_text() == "kept"
    assert not list(tmp_path.glob("*.tmp"))


def test_failed_write_keeps_the_earlier_result(
    client: Client, make_job: MakeJob, tmp_path: Path
) -> None:
    def limit_file_size() -> None:
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))

    path = tmp_path / "result.zarr"
    client.run("serial", make_job(slices=2), "--output", path)
    result = client.run(
        "serial", make_job(), "--output", path, exit_code=None, preexec_fn=limit_file_size
    )
    assert result.returncode > 0
    assert "File too large" in result.stderr
    assert open_zarr(path).sizes["time"] == 2
    assert not list(tmp_path.glob("*.tmp"))


def test_interrupt_leaves_no_files(client: Client, make_job: MakeJob, tmp_path: Path) -> None:
    job_path = make_job(steps=8_000_000, slices=4000)
    with client.start("serial", job_path, "--output", tmp_path / "result.zarr") as process:
        try:
            wait_until(lambda: list(tmp_path.glob("*.tmp/temperature/0.*")))
        finally:
            process.terminate()
        process.communicate()
    assert list(tmp_path.iterdir()) == [job_path]
