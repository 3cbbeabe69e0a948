"""Crosses every job key with the operations that copy a job's fields."""

import re
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from support.command_models import COUNTER_MODEL, write_command_job, write_counter_job
from support.harness import Client, Cluster, open_cluster, write_job
from support.model_builders import compile_slab_plugin

KINDS = ("ocean", "plugin", "command")
OUTPUT = {"snapshots": "4 steps", "compression": True, "precision": "float32"}


class Row(NamedTuple):
    value: Any  # Differs from the default.
    is_hashed: bool = False
    is_inherited: bool = False
    kinds: tuple[str, ...] = KINDS


ROWS = {
    "name": Row("Gulf stream"),
    "owner": Row("analyst"),
    "priority": Row("urgent"),
    "deadline": Row("2090-01-31T07:00:00Z"),
    "deliver_to": Row("archive/study"),
    "retention_days": Row(3),
    "keep_every_slices": Row(2),
    "memory_gib": Row(0.25, is_inherited=True),
    "max_gang_size": Row(1),
    "create_timeout_s": Row(333.5),
    "solve_timeout_s": Row(777.5),
    "cost": Row({"step_cost_us": 1.5, "mode": "sleep"}),
    "tolerance": Row(1e-7, is_hashed=True, is_inherited=True),
    "tolerances": Row({"state": 1e-8}, is_hashed=True, is_inherited=True, kinds=("plugin",)),
    "schedule": Row("latency", is_hashed=True),
    "splitting": Row(False, is_hashed=True),
    "cpu_class": Row("test-class", is_hashed=True, is_inherited=True),
    "slots_per_solve": Row(2, is_hashed=True, is_inherited=True, kinds=("plugin", "command")),
    "step_multiple": Row(2, is_hashed=True, is_inherited=True, kinds=("command",)),
    "first_step": Row(4, is_hashed=True, kinds=("ocean", "plugin")),
    "output": Row(OUTPUT, is_hashed=True, is_inherited=True, kinds=("ocean",)),
    "scheme": Row({"method": "sequential"}, is_hashed=True, kinds=("ocean", "plugin")),
}
# The keys of a command's [model] table that COUNTER_MODEL lacks. All are inherited.
COMMAND_ROWS = {
    "progress_timeout_s": Row(120),
    "name": Row("counter", is_hashed=True),
    "environment": Row({"SOURCE": "1"}, is_hashed=True),
    "dt_s": Row(600, is_hashed=True),
    "start_date": Row("2000-02-30 00:00:00", is_hashed=True),
    "calendar": Row("360_day", is_hashed=True),
    "launch_dependent_variables": Row(["launch_count"], is_hashed=True),
    "check_every_restart": Row(False, is_hashed=True),
    "volatile_attributes": Row(["host"], is_hashed=True),
}
# Every case has these keys, or a test of its own.
STRUCTURAL_KEYS = {"steps", "slices", "model", "duration", "continue_from", "ensemble"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Any:
    with open_cluster(tmp_path_factory.mktemp("cluster"), 2) as cluster:
        cluster.stop_nodes()
        stores = {"archive": {"directory": str(tmp_path_factory.mktemp("archive"))}}
        for index in range(2):
            cluster.configure_node(index, cpu_class="test-class", solve_slots=2, stores=stores)
        cluster.start_nodes()
        cluster.environment["PARAREAL_CPU_CLASS"] = "test-class"
        yield cluster


def list_accepted_keys(client: Client, job_path: Path) -> set[str]:
    stderr = client.run("serial", job_path, "--step", 1, exit_code=2).stderr
    return set(re.findall(r"\w+", stderr.partition("expected one of ")[2]))


def select_keys(rows: dict[str, Row], kind: str, includes_hashed: bool) -> dict[str, Any]:
    return {
        key: row.value
        for key, row in rows.items()
        if kind in row.kinds and (includes_hashed or not row.is_hashed)
    }


def test_every_accepted_key_has_a_row(client: Client, tmp_path: Path) -> None:
    job_path = write_job(tmp_path / "job.toml", unknown=1)
    assert list_accepted_keys(client, job_path) == ROWS.keys() | STRUCTURAL_KEYS
    write_counter_job(job_path, {"unknown": 1})
    expected_keys = COMMAND_ROWS.keys() | COUNTER_MODEL.keys() | {"inputs"}
    assert list_accepted_keys(client, job_path) | {"directory"} == expected_keys


@pytest.mark.parametrize("kind", KINDS)
def test_run_with_every_key_is_fetched_verified_and_continued(
    cluster: Cluster, tmp_path: Path, kind: str
) -> None:
    write_counter_job(tmp_path / "job.toml")
    compile_slab_plugin(
        tmp_path / "slab", create_body='config->get_variable_scale(config, "state");'
    )
    models = {"ocean": {"grid": [6, 5, 2]}, "plugin": {"source": "slab"}, "command": COUNTER_MODEL}
    base_job = {"steps": 8, "slices": 2, "model": models[kind]}

    def write_keys(includes_hashed: bool) -> tuple[Path, dict[str, Any]]:
        job = base_job | select_keys(ROWS, kind, includes_hashed)
        if kind == "command":
            job["model"] = job["model"] | select_keys(COMMAND_ROWS, kind, includes_hashed)
        return write_command_job(tmp_path / "job.toml", job), job

    def get_planned_digest(path: Path) -> str:
        return cluster.read_json("plan", path)["jobs"][0]["problem_sha256"]

    def get_details(run_id: str) -> dict[str, Any]:
        return cluster.send_request(0, "GET", f"/v1/runs/{run_id}?job=1").body

    base_digest = get_planned_digest(write_command_job(tmp_path / "base.toml", base_job))
    assert get_planned_digest(write_keys(includes_hashed=False)[0]) == base_digest

    job_path, job = write_keys(includes_hashed=True)
    run_id = cluster.read_json("submit", job_path, "--request-id", kind)["run_id"]
    cluster.run("wait", run_id)
    assert cluster.read_json("submit", job_path, "--request-id", kind)["run_id"] == run_id
    stored_job = get_details(run_id)["job"]
    given_keys = select_keys(ROWS, kind, includes_hashed=True)
    assert {key: stored_job[key] for key in given_keys} == given_keys
    assert cluster.read_json("verify", run_id, "--recompute")["verified"]
    cluster.run("fetch", run_id, "--restart", tmp_path / "restart")

    inherited_keys = {key: value for key, value in given_keys.items() if ROWS[key].is_inherited}
    files = {key: job["model"][key] for key in job["model"].keys() & {"source", "directory"}}
    digests = set()
    for source in (run_id, {"path": "restart"}):
        later_job = {"steps": 4, "slices": 2, "continue_from": source, "model": files}
        later = get_details(cluster.complete_run(write_command_job(job_path, later_job)))
        assert {key: later["job"].get(key) for key in inherited_keys} == inherited_keys
        assert later["job"]["model"] | {"inputs": None} == stored_job["model"] | {"inputs": None}
        digests.add(later["problem_sha256"])
    assert len(digests) == 1


def test_unhashed_key_permits_duration_and_perturbation(cluster: Cluster, tmp_path: Path) -> None:
    compile_slab_plugin(tmp_path / "slab", create_body="info->step_duration_s = 3600;")
    job = {"duration": "8 hours", "slices": 2, "memory_gib": 0.25, "model": {"source": "slab"}}
    job["ensemble"] = {"perturbation": {"count": 1, "amplitude": 0.25}}
    run_id = cluster.complete_run(write_command_job(tmp_path / "job.toml", job))
    assert cluster.get_status(run_id)["step_count"] == 8
