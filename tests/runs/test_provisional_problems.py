"""The Python client and a run whose problem changes at its start."""

import sys

import parareal
from support.compute_nodes import start_compute_nodes
from support.harness import BINARY_DIRECTORY
from support.model_builders import SLAB_JOB, write_slab_python_model


def test_run_that_awaited_its_first_node_is_complete(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)
    cluster = start_cluster(3, "--solve-slots", 0)
    write_slab_python_model(tmp_path)
    client = parareal.Client(cluster.config_path, executable=BINARY_DIRECTORY / "parareal")
    run = client.submit_job(SLAB_JOB | {"model": {"source": tmp_path / "slab.model.py"}})
    assert cluster.get_status(run.run_id)["awaits_cpu_class"]
    start_compute_nodes(cluster, 1)
    assert run.wait_until_complete().state == "complete"
