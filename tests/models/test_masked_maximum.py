"""The client recomputes a new run of a Python model as the nodes computed it."""

import sys

from support.harness import write_job

MODEL_SOURCE = """
import numpy as np


class Model:
    version = "1"

    def __init__(self, config):
        config.add_variable("heat", {"x": 2})

    def get_initial_state(self):
        return {"heat": np.zeros(2)}

    def advance_tile(self, state, first_step_index, step_count, tile):
        for _ in range(step_count):
            state["heat"] += 1 if tile.compute_max(np.ma.masked_all(2)) < 0.5 else 0.25
        return state
"""


def test_run_with_a_wholly_masked_maximum_can_be_recomputed(cluster, tmp_path):
    client = cluster.make_client(0)
    client.environment = client.environment | {"PARAREAL_PYTHON": sys.executable}
    (tmp_path / "ice.model.py").write_text(MODEL_SOURCE)
    model = {"source": "ice.model.py"}
    job_path = write_job(tmp_path / "job.toml", steps=8, slices=4, tolerance=0, model=model)
    run_id = client.complete_run(job_path)
    for arguments in (["fetch", "--step", 3, "--raw", tmp_path / "raw"], ["verify", "--serial"]):
        client.run(*arguments, run_id)
