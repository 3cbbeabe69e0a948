"""Continuations whose inputs change without a warning."""

from harness import read_state
from model_builders import SLAB_JOB, write_slab_python_model
from netcdf_files import make_dataset, make_input

from .support import assert_promise, known_issue

JOB = {"steps": 1, "slices": 1, "tolerance": 0}


@known_issue("promise-19")
def test_reenabled_option_keeps_its_input(
    start_cluster, model_directory, model_environment, make_job, tmp_path
):
    init_body = (
        'is_enabled = config.get_boolean("restoring", True); '
        'target = config.get_input("target") if is_enabled else None; '
        "self.rate = is_enabled * (1 if target is None else target.flat[0])"
    )
    write_slab_python_model(model_directory, "heat += self.rate", init_body)
    cluster = start_cluster(2, environment=model_environment)
    make_dataset(100).to_netcdf(tmp_path / "input.nc")
    model = SLAB_JOB["model"] | {"inputs": {"target": make_input()}}
    run_id = cluster.complete_run(make_job(**JOB, model=model))
    warnings = ""
    for is_enabled in (False, True):
        job_path = make_job(**JOB, continue_from=run_id, model={"restoring": is_enabled})
        process = cluster.run("submit", job_path)
        run_id, warnings = process.stdout.strip(), warnings + process.stderr
        cluster.wait_for_state(run_id, "complete")
    cluster.run("fetch", run_id, "--raw", tmp_path / "raw")
    heat = read_state(next((tmp_path / "raw").rglob("slice_00000.f64")))[0]
    assert_promise(heat == 200 or "target" in warnings, f"heat={heat}; expected 200")
