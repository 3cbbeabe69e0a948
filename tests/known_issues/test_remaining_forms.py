"""Further forms of bugs whose first form is fixed."""

import sys
import time

from runs import test_disproved_bounds as growth_model
from support import faults
from support.command_models import write_counter_job
from support.compute_nodes import list_members
from support.harness import poll_until, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin, write_script
from support.run_records import restart_with_keys
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    known_issue,
)


@known_issue("security-100")
def test_token_that_was_revoked_after_a_backup_stays_revoked(start_cluster):
    cluster = start_cluster(2)
    cluster.run("token", "issue", "analyst")
    cluster.stop_nodes()
    backup_directories = [faults.snapshot_disk(cluster, index) for index in range(2)]
    cluster.start_nodes()
    cluster.run("token", "revoke", "analyst")
    cluster.stop_nodes()
    for index, backup_directory in enumerate(backup_directories):
        faults.restore_disk(cluster, index, backup_directory)
    cluster.recover()
    cluster.start_nodes()
    tokens = cluster.read_json("token", "list")["tokens"]
    assert_promise(not tokens, tokens)


@known_issue("security-151")
def test_bundling_does_not_run_the_interpreter_of_a_script(client, tmp_path):
    canary_path, interpreter_path = tmp_path / "canary", tmp_path / "bin/python3"
    write_script(interpreter_path, f': > {canary_path}\nexec /usr/bin/python3 "$@"')
    job_path = write_counter_job(tmp_path / "job.toml")
    script_path = tmp_path / "counter/unused.py"
    script_path.write_text(f"#!{interpreter_path}\n")
    script_path.chmod(0o755)
    client.run("model", "check", job_path, exit_code=None)
    assert_promise(not canary_path.exists(), "the interpreter ran outside a sandbox")


@known_issue("wrong-151")
def test_bound_stays_withdrawn_after_the_deletion_of_the_failed_run(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PARAREAL_PYTHON", sys.executable)
    (tmp_path / "growth.model.py").write_text(growth_model.MODEL_SOURCE)
    cost = {"mode": "sleep", "step_cost_us": 3000}
    scheme = {"method": "windowed", "initial_window": 2, "window": 2}
    first_id = cluster.submit(
        growth_model.write_first_job(tmp_path, 1200, cost=cost, scheme=scheme)
    )
    cluster.wait_for_slices(first_id, 2)
    cluster.run("hold", first_id)
    job_path = growth_model.write_continuation(tmp_path, {"run": first_id, "slice": 1})
    run_id = cluster.complete_run(job_path)
    cluster.run("release", first_id)
    cluster.wait_for_state(first_id, "failed")
    wait_until(lambda: cluster.get_status(run_id)["error_bound"] == growth_model.NO_BOUND)
    cluster.run("delete", first_id)
    error_bound = cluster.get_status(run_id)["error_bound"]
    assert_promise(error_bound == growth_model.NO_BOUND, error_bound)


@known_issue("promise-150")
def test_new_chain_keeps_a_registered_model_that_was_replaced(
    start_cluster, make_job, model_directory, model_environment
):
    compile_slab_plugin(model_directory)
    cluster = start_cluster(3, environment=model_environment)
    restart_with_keys(cluster, allow_job_code=False)
    cluster.environment = {"PARAREAL_NO_ISOLATION": "1"}  # The client lacks the model's files.
    first_id = cluster.complete_run(make_job(**SLAB_JOB))
    compile_slab_plugin(model_directory, "state[0] += 2 * step_count;")
    keys = SLAB_JOB | {"model": {}}
    cluster.complete_run(make_job(**keys, continue_from=first_id))
    job_path = make_job(**keys, continue_from={"run": first_id, "new_chain": True})
    process = cluster.run("submit", job_path, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)


@known_issue("hang-177")
def test_submission_succeeds_after_the_early_loss_of_the_second_node(start_cluster):
    cluster = start_cluster(1, *HEARTBEAT_OPTIONS)

    def join_storage_node(name):
        process = cluster.start_compute_node(name, role="storage")
        wait_until(lambda: list_members(cluster).get(name, {}).get("alive"))
        return process

    process = join_storage_node("second")
    time.sleep(2)
    process.kill()
    for name in ("third", "fourth", "fifth"):
        join_storage_node(name)

    def is_acknowledged():
        return cluster.post_job(TINY_JOB, "night").status == 200

    is_available = poll_until(is_acknowledged, RECOVERY_TIMEOUT_S)
    assert_promise(is_available, cluster.post_job(TINY_JOB, "night"))
