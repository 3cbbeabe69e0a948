"""The job keys and the results of command models, with a shell script as the model."""

import hashlib
import io
import json
import subprocess
import tarfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import parareal
import pytest
from support.command_models import (
    COUNTER_MODEL,
    COUNTER_SCRIPT,
    read_files,
    write_command_job,
    write_counter_job,
)
from support.harness import BINARY_DIRECTORY, Client, Cluster
from support.isolation import ISOLATED_ENVIRONMENT, UNISOLATED_ENVIRONMENT, parametrize_isolation


def read_sums(directory: Path, pattern: str) -> list[int]:
    return sorted(int(content) for content in read_files(directory, pattern).values())


def test_fetch_and_serial_write_the_files_of_the_model(cluster: Cluster, tmp_path: Path) -> None:
    job_path = write_counter_job(tmp_path / "job.toml", steps=9, slices=3, step_multiple=2)
    run_id = cluster.complete_run(job_path)
    cluster.run("fetch", run_id, "--output", tmp_path / "cluster")
    assert read_sums(tmp_path / "cluster", "*/state/restart.txt") == [6, 18, 27]
    assert read_sums(tmp_path / "cluster", "*/outputs/*") == list(range(3, 30, 3))
    description = json.loads((tmp_path / "cluster/run.json").read_text())
    assert (description["run_id"], description["partial"]) == (run_id, False)

    cluster.run("serial", job_path, "--raw", tmp_path / "serial")
    cluster.run("run", job_path, "--in-process", "--raw", tmp_path / "local")
    assert read_files(tmp_path / "cluster") == read_files(tmp_path / "serial")
    assert read_files(tmp_path / "cluster") == read_files(tmp_path / "local/job")
    assert cluster.read_json("verify", run_id)["verified"]
    assert cluster.read_json("verify", run_id, "--serial")["true_error"] == 0

    cluster.run("fetch", run_id, "--step", 4, "--raw", tmp_path / "step")
    assert read_sums(tmp_path / "step", "step_000000004/state/*") == [12]
    cluster.run("fetch", run_id, "--every", 6, "--raw", tmp_path / "every")
    assert read_sums(tmp_path / "every", "*/state/*") == [18, 27]
    cluster.run("fetch", run_id, "--every", 9, "--raw", tmp_path / "cluster")
    assert read_files(tmp_path / "cluster") == read_files(tmp_path / "serial")
    error = cluster.run("fetch", run_id, "--output", tmp_path / "result.nc", exit_code=2).stderr
    assert "expected --output DIRECTORY" in error
    error = cluster.run("fetch", run_id, "--restart", tmp_path / "counter", exit_code=2).stderr
    assert "is not the directory of a slice" in error
    shorter_path = write_counter_job(tmp_path / "job.toml", slices=2)
    error = cluster.run("serial", shorter_path, "--raw", tmp_path / "serial", exit_code=2).stderr
    assert "holds slice_00002, which is not part of this result" in error


@parametrize_isolation
def test_launch_gets_its_files_and_keeps_only_those_that_it_wrote(
    isolation: str, tmp_path: Path
) -> None:
    script = """#!/bin/sh
read table < data/table.txt
read count < INPUT/a.count
echo $((count + {{step_count}})) > RESTART/a.count
echo "$MODE start on {{start_date:%Y%m%d}}"
echo "$table $1 {{end_date}} {{levels:.1f}}" > report.txt
"""
    model = {
        "command": ["./run.sh", "{{end_step*dt_s/3600:05}}"],
        "dt_s": 86400,
        "start_date": "2001-02-29",
        "calendar": "360_day",
        "state": [{"write": "RESTART/*", "read": "INPUT/*"}],
        "outputs": ["*.txt"],
        "success": None,
        "environment": {"MODE": "{{mode}}"},
        "variables": {"mode": {"initial": "cold", "restart": "warm"}, "levels": [1, 2.5]},
    }
    job_path = write_counter_job(tmp_path / "job.toml", model, script, steps=4, slices=2)
    for name, text in {
        "data/table.txt": "t",
        "INPUT/a.count": "100",
        "RESTART/stale": "0",
        "report.txt": "from an earlier run",
        "input.txt": "unchanged",
    }.items():
        (tmp_path / "counter" / name).parent.mkdir(exist_ok=True)
        (tmp_path / "counter" / name).write_text(f"{text}\n")
    client = Client(None, UNISOLATED_ENVIRONMENT if isolation == "none" else ISOLATED_ENVIRONMENT)
    log = client.run("serial", job_path, "--raw", tmp_path / "result").stderr
    assert "cold start on 20010229\nwarm start on 20010301\n" in log
    assert read_files(tmp_path / "result", "*/*/**/*") == {
        "slice_00000/state/RESTART/a.count": b"102\n",
        "slice_00000/outputs/report.txt": b"t 00048 2001-03-01 00:00:00 1.0, 2.5\n",
        "slice_00001/state/RESTART/a.count": b"104\n",
        "slice_00001/outputs/report.txt": b"t 00096 2001-03-03 00:00:00 1.0, 2.5\n",
    }


@pytest.mark.parametrize(
    ("model", "keys", "expected_text"),
    [
        ({"command": "./run.sh"}, {}, "expected an array such as"),
        ({"command": ["run.sh"]}, {}, "write './run.sh'"),
        ({"command": ["./other"]}, {}, "expected an executable file of model.directory"),
        ({"directory": None}, {}, "model.directory is missing"),
        ({"directory": "other"}, {}, "expected a directory"),
        ({"state": None}, {}, "model.state is missing"),
        ({"state": [{"wirte": "a"}]}, {}, "unknown key model.state[0].wirte"),
        ({"state": ["../restart"]}, {}, "expected a relative path"),
        ({"state": ["restart.{{start_step}}"]}, {}, "start_step is not defined here"),
        ({"variables": {}}, {}, "run.sh.template: the placeholder 'increment' is invalid"),
        ({"variables": {"increment": 1, "typo": 2}}, {}, "unknown key model.variables.typo"),
        ({"start_date": "2001-02-29", "dt_s": 60}, {}, "expected a date of model.calendar"),
        ({"start_date": "2001-01-01", "dt_s": 1e12}, {"steps": 100}, "s after model.start_date"),
        ({"step_multiple": 2}, {}, "above the [model] table"),
        ({}, {"step_multiple": 4}, "slices=4 is invalid; expected at most 2"),
        ({}, {"output": {"snapshots": 2}}, "cannot have [output]"),
        ({}, {"ensemble": {"perturbation": {"count": 2, "amplitude": 1}}}, "vary a seed"),
    ],
)
def test_invalid_job_is_refused(
    cluster: Cluster,
    model: dict[str, Any],
    keys: dict[str, Any],
    expected_text: str,
    tmp_path: Path,
) -> None:
    job_path = write_counter_job(tmp_path / "job.toml", model, **keys)
    assert expected_text in cluster.run("submit", job_path, exit_code=2).stderr


@pytest.mark.parametrize(
    ("last_line", "expected_text"),
    [
        ("exit 3", "exited with code 3"),
        ("echo stopped > model.log", "model.success"),
        ("rm restart.txt; ln -s sum_1.txt restart.txt", "no regular file that matches"),
    ],
)
def test_failed_launch_gives_no_result(
    client: Client, last_line: str, expected_text: str, tmp_path: Path
) -> None:
    job_path = write_counter_job(tmp_path / "job.toml", script=COUNTER_SCRIPT + last_line)
    (tmp_path / "counter/command.bundle.toml").write_text('programs = ["rm", "ln"]')
    error = client.run("serial", job_path, "--raw", tmp_path / "result", exit_code=1).stderr
    assert expected_text in error
    assert "==> model.log <==" in error
    assert not (tmp_path / "result").exists()


def test_program_needs_a_declared_library_path(client: Client, tmp_path: Path) -> None:
    script = COUNTER_SCRIPT + "./helper"
    arguments = ["serial", write_counter_job(tmp_path / "job.toml", script=script), "--step", 2]
    (tmp_path / "library.c").write_text("int get_code(void) { return 0; }")
    (tmp_path / "helper.c").write_text("int get_code(void); int main(void) { return get_code(); }")
    for options in ["-shared -o libcode.so library.c", "-o counter/helper helper.c -L. -lcode"]:
        subprocess.run(["cc", *options.split()], cwd=tmp_path, check=True)
    assert "needs libcode.so" in client.run(*arguments, exit_code=2).stderr
    config = f'variables.LD_LIBRARY_PATH = "{tmp_path}"'
    (tmp_path / "counter/command.bundle.toml").write_text(config)
    client.run(*arguments)


def test_failed_run_keeps_its_saved_slices(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(2)
    script = COUNTER_SCRIPT + "[ {{start_step}} != 4 ]"
    run_id = cluster.submit(write_counter_job(tmp_path / "job.toml", script=script))
    status = cluster.read_json("wait", run_id, exit_code=1)
    assert "exited with code 1" in status["error"]["message"]
    cluster.run("fetch", run_id, "--partial", "--raw", tmp_path / "result")
    assert read_sums(tmp_path / "result", "*/state/*") == [6, 12]
    assert (tmp_path / "result/PARTIAL").exists()


def test_slices_without_a_copy_are_recomputed(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(3)
    run_id = cluster.complete_run(write_counter_job(tmp_path / "job.toml"))
    cluster.run("fetch", run_id, "--raw", tmp_path / "before")
    keys = ["start_sha256", "sha256", "diagnostics_sha256"]
    digests = {entry[key] for entry in cluster.list_slices(run_id) for key in keys}
    cluster.stop_nodes()
    paths = [path for path in cluster.directory.rglob("*") if path.name[:64] in digests]
    assert len(paths) >= 2 * len(digests)
    for path in paths:
        path.unlink()
    cluster.start_nodes()
    cluster.run("fetch", run_id, "--raw", tmp_path / "after")
    assert read_files(tmp_path / "after") == read_files(tmp_path / "before")


def test_short_launches_start_no_gang(cluster: Cluster, tmp_path: Path) -> None:
    run_id = cluster.complete_run(write_counter_job(tmp_path / "job.toml", steps=24, slices=12))
    for index in range(len(cluster.nodes)):
        assert f"gang starts: run_id={run_id}" not in cluster.read_log(index)
        assert f"task failed: run_id={run_id}" not in cluster.read_log(index)


def test_continuations_inherit_the_model(cluster: Cluster, tmp_path: Path) -> None:
    def write_continuation(source: object, **model: Any) -> Path:
        job = {"steps": 4, "slices": 2, "continue_from": source, "model": model}
        return write_command_job(tmp_path / "next.toml", job)

    def read_last_sum(job_path: Path) -> int:
        summary = cluster.read_json("run", job_path, "--raw", tmp_path / "continued")
        cluster.run("verify", summary["run_id"], "--serial")
        cluster.run("serial", job_path, "--raw", tmp_path / "serial")
        assert read_files(tmp_path / "serial") == read_files(tmp_path / "continued/next")
        return read_sums(tmp_path / "serial", "*/state/*")[-1]

    paced_cost = {"step_cost_us": 250_000, "mode": "sleep"}
    first_id = cluster.submit(write_counter_job(tmp_path / "job.toml", cost=paced_cost))
    second_id = cluster.complete_run(write_continuation(first_id))
    cluster.run("fetch", second_id, "--chain", "--raw", tmp_path / "chain")
    assert read_sums(tmp_path / "chain", "*/outputs/*") == list(range(3, 39, 3))

    changed_model = {"variables": {"increment": 100}}
    assert read_last_sum(write_continuation({"run": first_id, "slice": 1}, **changed_model)) == 412
    cluster.run("fetch", first_id, "--slice", 2, "--restart", tmp_path / "restart")
    assert read_last_sum(write_continuation({"path": "restart"}, directory="counter")) == 30

    (tmp_path / "chain/slice_00000/state/restart.txt").write_text("1000\n")
    source = {"path": "chain/slice_00000"}
    job_path = write_continuation(source, directory="counter")
    assert "set new_chain = true" in cluster.run("submit", job_path, exit_code=2).stderr
    assert (
        read_last_sum(write_continuation(source | {"new_chain": True}, directory="counter")) == 1012
    )
    job_path = write_continuation({"run": first_id, "slice": 0}, state=["other.txt"])
    assert "has the file restart.txt" in cluster.run("submit", job_path, exit_code=2).stderr


def test_request_id_covers_the_command_keys(cluster: Cluster, tmp_path: Path) -> None:
    arguments = ["submit", write_counter_job(tmp_path / "job.toml"), "--request-id", tmp_path.name]
    run_id = cluster.read_json(*arguments)["run_id"]
    assert cluster.read_json(*arguments)["run_id"] == run_id
    write_counter_job(tmp_path / "job.toml", {"variables": {"increment": 4}})
    cluster.run(*arguments, exit_code=2)
    write_counter_job(tmp_path / "job.toml", step_multiple=2)
    cluster.run(*arguments, exit_code=2)
    cluster.run("wait", run_id)


def test_python_runs_an_ensemble_of_template_values(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write_counter_job(tmp_path / "job.toml")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PARAREAL_EXECUTABLE", str(BINARY_DIRECTORY / "parareal"))
    client = parareal.Client(cluster.config_path)
    job = {"steps": 4, "slices": 2, "model": COUNTER_MODEL}
    ensemble = {"values": {"model.variables.increment": [1, 10]}}
    runs = [client.submit_job(job), *client.submit_ensemble(job | {"ensemble": ensemble})]
    for run, increment in zip(runs, [3, 1, 10], strict=True):
        *_, last_slice = run.iterate_slices()
        assert read_sums(run.fetch_files(run.run_id), "*/state/*") == [2 * increment, 4 * increment]
        with pytest.raises(ValueError, match="use fetch_files"):
            run.read_state(last_slice)


def test_http_client_reads_slices_as_tar_archives(cluster: Cluster, tmp_path: Path) -> None:
    write_counter_job(tmp_path / "job.toml")
    arguments = [tmp_path / "counter", "--command", "./run.sh", "--output", tmp_path / "blobs"]
    bundle = cluster.read_json("model", "bundle", *arguments)["model_bundle"]
    for path in (tmp_path / "blobs").iterdir():
        response = cluster.send_request(0, "PUT", f"/v1/blobs/{path.name}", path.read_bytes())
        assert response.status == 200
    model = {key: value for key, value in COUNTER_MODEL.items() if key != "directory"}
    job = {"steps": 4, "slices": 2, "model": model, "model_bundle": bundle}
    plan = cluster.send_request(0, "POST", "/v1/plan", {"jobs": [job]}).body
    assert plan["jobs"][0]["scheme"]["method"] == "sequential"
    assert plan["jobs"][0]["serial_duration_s"] > 0
    run_id = cluster.submit_by_http(job)
    cluster.wait_for_state(run_id, "complete")

    def download_files(digest: str) -> dict[str, bytes]:
        content = cluster.send_request(0, "GET", f"/v1/runs/{run_id}/blobs/{digest}").body
        assert hashlib.sha256(content).hexdigest() == digest
        with tarfile.open(fileobj=io.BytesIO(content)) as archive:
            archive.extractall(tmp_path / digest)
        return read_files(tmp_path / digest, "*")

    last_slice = cluster.list_slices(run_id)[-1]
    assert download_files(last_slice["sha256"]) == {"restart.txt": b"12\n"}
    outputs = download_files(last_slice["diagnostics_sha256"])
    assert outputs == {"sum_3.txt": b"9\n", "sum_4.txt": b"12\n"}
