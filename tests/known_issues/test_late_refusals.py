"""Files and destinations that the client does not refuse in time."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from support.damaged_netcdf import damage_global_heap
from support.harness import BINARY_DIRECTORY, Client, Cluster
from support.netcdf_files import make_dataset, make_input
from support.scenarios import TINY_JOB, assert_promise, known_issue

JobFactory = Callable[..., Path]


@known_issue("hang-1020")
def test_damaged_input_is_refused(client: Client, make_job: JobFactory, tmp_path: Path) -> None:
    path = tmp_path / "input.nc"
    make_dataset(10).to_netcdf(path)
    model = {"dt_s": 1, "inputs": {"initial_temperature": make_input(path=str(path))}}
    job_path = make_job(steps=1, slices=1, model=model)
    client.run("inputs", job_path)
    damage_global_heap(path)
    command = ["timeout", "--signal=KILL", "3", BINARY_DIRECTORY / "parareal", "inputs", job_path]
    process = subprocess.run(command, capture_output=True, check=False, start_new_session=True)
    assert_promise(process.returncode in (0, 2), f"returncode={process.returncode}")


@known_issue("promise-1022")
def test_run_refuses_other_states_of_thinned_slices_before_it_submits(
    cluster: Cluster, make_job: JobFactory, tmp_path: Path
) -> None:
    job = TINY_JOB | {"name": "basin", "tolerance": 0, "splitting": False}
    cluster.run("run", make_job(**job), "--in-process", "--raw", tmp_path / "raw")
    # The cost lets the cluster release the first states while the run lasts.
    job |= {"slices": 8, "keep_every_slices": 2, "cost": {"step_cost_us": 75_000, "mode": "sleep"}}
    process = cluster.run("run", make_job(**job), "--raw", tmp_path / "raw", exit_code=None)
    assert_promise(process.returncode == 0 or "submitted" not in process.stderr, process.stderr)
