"""Delivery and thinning of a command model's files."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

from support.command_models import (
    read_files,
    write_command_job,
    write_counter_job,
)
from support.harness import Cluster, wait_until
from support.stores import configure_stores, wait_for_delivery

PACED_COST = {"step_cost_us": 200_000, "mode": "sleep"}


def list_state_slices(directory: Path) -> list[str]:
    return sorted(path.parent.name for path in directory.glob("*/state"))


def test_thinned_run_delivers_its_outputs_and_kept_states(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    (tmp_path / "store").mkdir()
    cluster = configure_stores(start_cluster(3), archive={"directory": str(tmp_path / "store")})
    job_path = write_counter_job(
        tmp_path / "job.toml", slices=8, keep_every_slices=3, deliver_to="archive", cost=PACED_COST
    )
    run_id = cluster.submit(job_path)
    delivery = wait_for_delivery(cluster, run_id, "delivered")
    directory = Path(delivery["url"])
    assert list_state_slices(directory) == ["slice_00002", "slice_00005", "slice_00007"]
    assert json.loads((directory / "run.json").read_text())["partial"] is False
    wait_until(lambda: cluster.list_slices(run_id)[0].get("released"))

    cluster.run("fetch", run_id, "--raw", tmp_path / "fetched")
    assert read_files(directory) == read_files(tmp_path / "fetched")
    assert len(read_files(directory, "*/outputs/*")) == 8
    cluster.run("verify", run_id, "--serial")
    cluster.run("fetch", run_id, "--slice", 4, "--restart", tmp_path / "restart")
    assert (tmp_path / "restart/state/restart.txt").read_text() == "15\n"

    cluster.run("delete", run_id)
    source = {"path": str(directory / "slice_00007")}
    job = {"steps": 3, "slices": 1, "continue_from": source, "model": {"directory": "counter"}}
    cluster.run("run", write_command_job(tmp_path / "next.toml", job), "--raw", tmp_path)
    assert read_files(tmp_path / "next", "*/state/*") == {"slice_00000/state/restart.txt": b"33\n"}


def test_delivery_of_a_cancelled_run_restores_files_and_ends_with_a_state(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    (tmp_path / "store").mkdir()
    cluster = configure_stores(start_cluster(3), archive={"directory": str(tmp_path / "store")})
    job_path = write_counter_job(
        tmp_path / "job.toml",
        steps=1000,
        slices=1000,
        keep_every_slices=1000,
        deliver_to="archive",
        cost=PACED_COST,
    )
    run_id = cluster.submit(job_path)
    directory = Path(wait_for_delivery(cluster, run_id, "pending", min_slice_count=2)["url"])
    assert not (directory / "run.json").exists()
    shutil.rmtree(directory / "slice_00000/outputs")
    cluster.run("cancel", run_id)
    slice_count = wait_for_delivery(cluster, run_id, "delivered")["slice_count"]
    assert list_state_slices(directory) == [f"slice_{slice_count - 1:05}"]
    assert len(read_files(directory, "*/outputs/*")) == slice_count
    assert json.loads((directory / "run.json").read_text())["partial"] is True
