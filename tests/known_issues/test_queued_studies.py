"""Perturbations that are accepted although they cannot take effect."""

import sys

from support.harness import REPOSITORY, Client
from support.scenarios import assert_promise, known_issue


@known_issue("input-90")
def test_perturbation_of_a_derived_variable_is_refused(tmp_path):
    job_path = tmp_path / "job.toml"
    job_path.write_text(
        f"""
        steps = 2
        slices = 1
        model = {{ source = "{REPOSITORY}/models/reaction/reaction.model.py", size = 8 }}
        ensemble.perturbation = {{ count = 2, amplitude = {{ reaction_rate = 0.1 }} }}
        """
    )
    client = Client(environment={"PARAREAL_PYTHON": sys.executable})
    process = client.run(
        "serial", job_path, "--member", 0, "--raw", tmp_path / "raw", exit_code=None
    )
    assert_promise(process.returncode == 2, process.stderr)
