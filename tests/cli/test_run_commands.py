"""run, submit, plan, watch, status, list, wait, cancel and delete."""

import json
import signal

import pytest
from support.harness import (
    REPOSITORY,
    SLOW_JOB,
    Client,
    compute_digests,
    parametrize_splitting,
    wait_until,
)

UNKNOWN_RUN_ID = "0123456789abcdef"


def test_run_uses_temporary_cluster_and_removes_it(make_job, tmp_path):
    (tmp_path / "tmp").mkdir()
    client = Client(environment={"TMPDIR": tmp_path / "tmp"})
    jobs = [make_job(name="../a"), make_job(name="b"), make_job(name="b", slices=3)]
    statuses = client.read_json_lines("run", *jobs, "--nodes", 3, "--output", tmp_path / "out")
    assert [status["state"] for status in statuses] == ["complete"] * 3
    assert {path.name for path in (tmp_path / "out").iterdir()} == {"run.._a.nc", "b.nc", "b-2.nc"}
    assert not list((tmp_path / "tmp").iterdir())


def test_run_keeps_result_of_temporary_cluster_by_default(client, tmp_path):
    client.run("run", REPOSITORY / "examples" / "small_basin.toml", "--nodes", 2, cwd=tmp_path)
    assert (tmp_path / "parareal-results" / "small-basin.nc").exists()


def test_interrupted_run_removes_temporary_cluster(make_job, tmp_path):
    (tmp_path / "tmp").mkdir()
    client = Client(environment={"TMPDIR": tmp_path / "tmp"})
    with client.start("run", make_job(**SLOW_JOB), "--nodes", 2, cwd=tmp_path) as process:
        wait_until(lambda: "submitted" in process.stderr.readline())
        process.send_signal(signal.SIGINT)
        process.communicate()
    assert process.returncode == -signal.SIGINT
    assert not list((tmp_path / "tmp").iterdir())


def test_run_uses_configured_cluster(cluster, make_job, tmp_path):
    status = cluster.read_json("run", make_job(name="a"), "--raw", tmp_path)
    events = cluster.get_accepted_events(status["run_id"])
    assert compute_digests(tmp_path / "a") == [event["sha256"] for event in events]


def test_failed_write_does_not_lose_the_other_results(cluster, make_job, tmp_path):
    (tmp_path / "a.nc").mkdir()
    jobs = [make_job(name="a"), make_job(name="b")]
    assert "a.nc" in cluster.run("run", *jobs, "--output", tmp_path, exit_code=2).stderr
    assert (tmp_path / "b.nc").exists()


def test_same_request_id_is_same_run_and_refuses_another_job(cluster, make_job):
    jobs = [make_job(), make_job(slices=5)]
    first, second = (
        cluster.make_client(index).read_json_lines("submit", *jobs, "--request-id", "batch")
        for index in (0, 1)
    )
    assert [status["request_id"] for status in first] == ["batch", "batch/1"]
    run_ids = [status["run_id"] for status in first]
    assert run_ids == [status["run_id"] for status in second]
    assert cluster.run("submit", jobs[1], "--request-id", "batch/1").stdout.split() == run_ids[1:]
    cluster.run("submit", jobs[1], "--request-id", "batch", exit_code=2)
    split_status = cluster.read_json("submit", make_job(splitting=True), "--request-id", "split")
    run_ids.append(split_status["run_id"])
    cluster.run("submit", make_job(splitting=False), "--request-id", "split", exit_code=2)
    cluster.run("wait", *run_ids)


def test_submissions_without_request_id_are_distinct_runs(cluster, make_job):
    job = make_job()
    assert cluster.complete_run(job) != cluster.complete_run(job)


def test_status_and_list_describe_run(cluster, make_job):
    job = make_job(name="described", owner="analyst-2", scheme={"method": "multilevel"})
    run_id = cluster.complete_run(job)
    status = cluster.read_json("status", run_id.upper())
    assert (status["state"], status["accepted_count"]) == ("complete", 16)
    assert 0 < status["error_bound"] <= 1e-3
    assert status["work_ratio"] >= 1
    assert "analyst-2" in cluster.run("status", run_id).stdout
    assert run_id in [run["run_id"] for run in cluster.read_json("list")["runs"]]
    assert f"{run_id}  described" in cluster.run("list").stdout


def test_plan_and_status_name_the_same_scheme(cluster, make_job):
    job = make_job(steps=40000, slices=100, tolerance=1e-2, splitting=True)
    [planned] = cluster.read_json("plan", job)["jobs"]
    run_id = cluster.complete_run(job)
    status = cluster.read_json("status", run_id)
    scheme = status["scheme"]
    assert scheme == planned["scheme"]
    assert (scheme["method"], set(scheme["solvers"])) == ("single-sweep", {"chain", "fine"})
    assert abs(status["work_ratio"] - scheme["predicted_work_ratio"]) < 0.1
    assert 0 < cluster.read_json("verify", run_id, "--serial")["true_error"] <= 1e-2
    assert scheme["reason"] in cluster.run("plan", job).stdout
    assert scheme["reason"] in cluster.run("status", run_id).stdout


def test_watch_starts_at_requested_slice(cluster, make_job):
    run_id = cluster.submit(make_job())
    events = cluster.read_json_lines("watch", run_id, "--from-slice", 14)
    assert [event.get("slice_index") for event in events] == [14, 15, None]
    assert cluster.read_json_lines("watch", run_id, "--from-slice", 16) == [{"event": "complete"}]


@parametrize_splitting
def test_active_run_shows_activity_and_can_be_cancelled(cluster, make_job):
    run_id = cluster.submit(make_job(**SLOW_JOB))
    cluster.wait_for_slices(run_id, 1)
    status = cluster.read_json("status", run_id)
    assert status["state"] == "running"
    assert status["expected_finish_at_ms"] > status["submitted_at_ms"]
    assert status["activity"][0]["node"] in [node["name"] for node in cluster.nodes]

    assert cluster.read_json("cancel", run_id)["state"] == "cancelled"
    assert cluster.read_json("wait", run_id, exit_code=1)["state"] == "cancelled"
    assert cluster.read_json_lines("watch", run_id, exit_code=1)[-1] == {"event": "cancelled"}


def test_cancel_of_complete_run_returns_its_outcome(cluster, make_job):
    assert cluster.read_json("cancel", cluster.complete_run(make_job()))["state"] == "complete"


def test_deleted_run_is_gone(cluster, make_job):
    run_id = cluster.complete_run(make_job())
    assert cluster.read_json("delete", run_id) == {"run_id": run_id, "deleted": True}
    cluster.run("status", run_id, exit_code=2)
    assert run_id not in cluster.run("list").stdout


@pytest.mark.parametrize("run_id", [UNKNOWN_RUN_ID, "../cluster"])
@pytest.mark.parametrize(
    "command", ["status", "watch", "wait", "cancel", "delete", "verify", "trace", "fetch --step 0"]
)
def test_unknown_run_is_refused(cluster, command, run_id):
    assert run_id in cluster.run(*command.split(), run_id, exit_code=2).stderr


def test_trace_merges_nodes_and_has_critical_path_through_whole_run(cluster, make_job, tmp_path):
    run_id = cluster.complete_run(make_job(tolerance=0))
    path = cluster.read_json("trace", run_id, "--output", tmp_path / "trace.json")["critical_path"]
    assert (path["first_slice_index"], path["last_slice_index"]) == (0, 15)
    assert sum(path["shares"].values()) == pytest.approx(1)
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    process_names = {event["args"]["name"] for event in events if event["ph"] == "M"}
    assert process_names == {"critical path", *(node["name"] for node in cluster.nodes)}
    solves = [e["args"] for e in events if e["name"] == "solves"]
    assert {solve["slice_index"] for solve in solves} == set(range(16))

    # Perfetto mishandles spans that overlap on one track, and reserves process 0.
    spans = sorted((e["pid"], e["tid"], e["ts"], e["dur"]) for e in events if e["ph"] == "X")
    track_end_times = {}
    for pid, tid, start_time, duration in spans:
        assert pid > 0 and start_time >= track_end_times.get((pid, tid), 0)
        track_end_times[pid, tid] = start_time + duration


def test_plan_predicts_without_submitting(cluster, make_job):
    job = make_job(name="planned", cost={"step_cost_us": 1_000_000})
    plan = cluster.read_json("plan", job, job, "--deadline", "24h")
    assert plan["meets_deadline"]
    assert plan["duration_s"] >= 2 * 4000 / len(cluster.nodes)
    assert plan["storage_bytes"] >= 2 * 2 * 16 * (16 * 12 * 6 * 8)
    assert "MISSED" in cluster.run("plan", job, "--deadline", "1m", exit_code=1).stdout
    cluster.run("plan", job, "--deadline", "soon", exit_code=2)
    cluster.run("plan", make_job(slices=0), exit_code=2)
    assert "planned" not in cluster.run("list").stdout


@pytest.mark.parametrize(
    "arguments", ["", "launch", "status", "list", "list --color", "watch 1 --from-slice -1"]
)
def test_invalid_command_line_is_refused(client, arguments):
    assert client.run(*arguments.split(), exit_code=2).stderr


def test_config_and_json_options_may_precede_command(client, cluster):
    assert client.run("--config", cluster.config_path, "--json", "list").stdout.startswith("{")
