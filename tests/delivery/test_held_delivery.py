"""An unconfirmed delivery withdraws the bounds that an ancestor's failure disproves."""

import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from runs import test_disproved_bounds as growth_model
from support.harness import Cluster, wait_until
from support.stores import configure_stores, wait_for_delivery
from support.zarr_results import open_zarr


def test_failure_withdraws_the_delivered_bounds_of_a_held_continuation(
    start_cluster: Callable[..., Cluster],
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)
    (tmp_path / "growth.model.py").write_text(growth_model.MODEL_SOURCE)
    (tmp_path / "store").mkdir()
    cluster = configure_stores(start_cluster(3), archive={"directory": str(tmp_path / "store")})
    first_id = growth_model.start_held_run(cluster, tmp_path)
    keys = {"steps": 800, "slices": 200, "tolerance": 0, "deliver_to": "archive"}
    keys |= {"cost": {"mode": "sleep", "step_cost_us": 100_000}, "scheme": {"method": "sequential"}}
    source = {"run": first_id, "slice": 1}
    run_id = cluster.submit(growth_model.write_continuation(tmp_path, source, **keys))
    url = wait_for_delivery(cluster, run_id, "pending", min_slice_count=2)["url"]
    cluster.run("hold", run_id)
    cluster.run("release", first_id)
    cluster.wait_for_state(first_id, "failed")
    assert cluster.get_status(run_id)["error_bound"] == growth_model.NO_BOUND

    def read_first_bound() -> float:
        return float(open_zarr(url)["error_bound"][0])

    wait_until(lambda: read_first_bound() == growth_model.NO_BOUND)
