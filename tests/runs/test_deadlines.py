"""The job key `deadline`: its forms, its admission, the slack and the order of work."""

import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import parareal
import pytest
from support.harness import SMALL_JOB, Cluster, open_cluster, wait_until, write_job

HOUR_S = 3600


@pytest.fixture(name="shared_cluster", scope="module")
def open_shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with open_cluster(tmp_path_factory.mktemp("deadlines") / "cluster", 3) as cluster:
        yield cluster


@pytest.fixture(name="cluster")
def clear_shared_cluster(shared_cluster: Cluster) -> Iterator[Cluster]:
    yield shared_cluster
    shared_cluster.run("delete", "--name", "*", exit_code=None)


def make_job(duration_s: float, slice_count: int = 100, **keys: object) -> dict[str, Any]:
    """The job takes `duration_s` on all three slots."""
    step_count = 1000 * slice_count
    cost = {"step_cost_us": 3e6 * duration_s / step_count, "mode": "sleep"}
    job = {"steps": step_count, "slices": slice_count, "tolerance": 0, "splitting": True}
    return SMALL_JOB | job | {"cost": cost} | keys


def format_time_stamp(delay_s: float) -> str:
    return (datetime.now(UTC) + timedelta(seconds=delay_s)).isoformat()


def test_job_file_takes_a_local_time_or_a_duration(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.make_client(0)
    client.environment = client.environment | {"TZ": "CET-1"}
    status = client.read_json("submit", write_job(tmp_path / "a.toml", deadline="07:00"))
    assert status["deadline"].endswith("T06:00:00Z")
    assert 0 < status["deadline_at_ms"] / 1000 - status["submitted_at_ms"] / 1000 + 60 < 25 * HOUR_S

    path = write_job(tmp_path / "b.toml", deadline="2h")
    status = client.read_json("submit", path, "--request-id", "duration")
    assert status["deadline_at_ms"] / 1000 == pytest.approx(time.time() + 2 * HOUR_S, abs=300)
    write_job(path, deadline="3h")
    repeated_status = client.read_json("submit", path, "--request-id", "duration")
    assert repeated_status["deadline"] == status["deadline"]

    status = cluster.wait_for_state(status["run_id"], "complete")
    assert status["meets_deadline"]
    assert status["slack_s"] == pytest.approx(
        (status["deadline_at_ms"] - status["finished_at_ms"]) / 1000
    )
    assert client.run("status", status["run_id"]).stdout.count(", slack ") == 1


def test_python_update_takes_the_forms_of_a_job_file(cluster: Cluster) -> None:
    run = parareal.Client(cluster.config_path).get_run(cluster.submit_by_http(make_job(HOUR_S)))
    for text, delay_s in (("8h", 8 * HOUR_S), ("90min", 1.5 * HOUR_S), ("0.5d", 12 * HOUR_S)):
        deadline = run.update(deadline=text).deadline
        assert deadline is not None
        assert deadline.timestamp() == pytest.approx(time.time() + delay_s, abs=300)
    deadline = run.update(deadline="7:00").deadline
    assert deadline is not None
    assert deadline.astimezone().hour == 7
    with pytest.raises(parareal.RefusedError, match='deadline="soon" is invalid'):
        run.update(deadline="soon")


def test_python_submits_and_reports_deadlines(cluster: Cluster) -> None:
    client = parareal.Client(cluster.config_path)
    now = datetime.now(UTC).replace(microsecond=0)
    deadline = now + timedelta(hours=3)
    for value in (deadline, deadline.timetz(), deadline.isoformat()):
        status = client.submit_job(make_job(0.1, 1, deadline=value)).wait_until_complete()
        assert status.deadline == deadline
        assert status.is_deadline_accepted
        assert status.finished_at is not None
        assert status.slack_s == pytest.approx((deadline - status.finished_at).total_seconds())

    with pytest.warns(parareal.SubmissionWarning, match="is infeasible"):
        run = client.submit_job(make_job(10 * HOUR_S, deadline=timedelta(hours=5)))
    status = run.get_status()
    assert status.is_deadline_accepted is False
    assert status.slack_s is not None
    assert status.slack_s < -4 * HOUR_S
    assert not client.get_demand(deadline=now).meets_deadline
    assert run.update(deadline=timedelta(hours=100)).is_deadline_accepted
    assert client.get_demand(deadline=now + timedelta(hours=100)).meets_deadline


def test_invalid_deadline_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    path = write_job(tmp_path / "job.toml", deadline="soon")
    assert "deadline=soon is invalid" in cluster.run("submit", path, exit_code=2).stderr
    response = cluster.post_job(SMALL_JOB | {"deadline": "07:00"})
    assert response.status == 400
    assert "UTC offset" in response.body["error"]["message"]


def test_submission_and_plan_report_an_infeasible_deadline(
    cluster: Cluster, tmp_path: Path
) -> None:
    path = write_job(tmp_path / "job.toml", **make_job(10 * HOUR_S, deadline="5h"))
    (job,) = cluster.read_json("plan", path, exit_code=1)["jobs"]
    assert -7 * HOUR_S < job["slack_s"] < -5 * HOUR_S
    result = cluster.run("submit", path)
    assert "is infeasible: on the 3 live solve slots" in result.stderr
    run_id = result.stdout.strip()
    assert not cluster.get_status(run_id)["deadline_accepted"]

    result = cluster.run("update", run_id, "--deadline", "6h")
    assert "is infeasible" in result.stderr
    status = cluster.read_json("update", run_id, "--deadline", "14h")
    assert status["deadline_accepted"]
    assert status["slack_s"] > 0


def test_deadline_that_would_displace_another_is_infeasible(cluster: Cluster) -> None:
    first_job = make_job(10 * HOUR_S, name="first", deadline=format_time_stamp(13 * HOUR_S))
    first_id = cluster.submit_by_http(first_job)
    status = cluster.post_job(make_job(5 * HOUR_S, deadline=format_time_stamp(8 * HOUR_S))).body
    assert not status["deadline_accepted"]
    assert 'run "first" might then miss' in status["warnings"][-1]
    assert cluster.get_status(first_id)["meets_deadline"]
    status = cluster.post_job(make_job(HOUR_S / 2, deadline=format_time_stamp(HOUR_S))).body
    assert status["deadline_accepted"]


@pytest.mark.parametrize("splitting", [True, False])
def test_run_with_a_deadline_overtakes_other_runs(cluster: Cluster, splitting: bool) -> None:
    """Runs without deadlines end together, which would take an hour."""
    other_ids = [
        cluster.submit_by_http(make_job(HOUR_S / 3, slice_count=10, splitting=splitting))
        for _ in range(3)
    ]
    wait_until(
        lambda: all(cluster.get_status(run_id)["state"] == "running" for run_id in other_ids)
    )
    job = make_job(1, slice_count=4, splitting=splitting, deadline=format_time_stamp(HOUR_S))
    cluster.wait_for_state(cluster.submit_by_http(job), "complete")
    assert [cluster.get_status(run_id)["accepted_count"] for run_id in other_ids] == [0, 0, 0]


def test_continuation_of_a_held_run_has_no_slack(cluster: Cluster, tmp_path: Path) -> None:
    held_id = cluster.submit_by_http(make_job(HOUR_S))
    cluster.run("hold", held_id)
    keys = make_job(60, deadline="2h", continue_from={"run": held_id})
    result = cluster.run("submit", write_job(tmp_path / "job.toml", **keys))
    assert "the deadline is not checked" in result.stderr
    wait_until(lambda: "slack_s" not in cluster.get_status(result.stdout.strip()))


def test_admission_keeps_a_reserve_but_accepts_15_percent_of_slack(
    cluster: Cluster, tmp_path: Path
) -> None:
    job = make_job(10 * HOUR_S)
    duration_s = cluster.read_json("plan", write_job(tmp_path / "job.toml", **job))["duration_s"]
    status = cluster.post_job(job | {"deadline": format_time_stamp(1.05 * duration_s)}).body
    assert "under 10% of slack" in status["warnings"][-1]
    cluster.run("delete", status["run_id"])
    status = cluster.post_job(job | {"deadline": format_time_stamp(1.15 * duration_s)}).body
    assert status["deadline_accepted"]


def test_deadline_behind_a_queued_predecessor_gets_a_warning(
    cluster: Cluster, tmp_path: Path
) -> None:
    run_ids = [cluster.submit_by_http(make_job(HOUR_S, 4, splitting=False)) for _ in range(110)]
    path = write_job(tmp_path / "job.toml", continue_from=run_ids[-1], deadline="1h")
    assert any("deadline" in text for text in cluster.read_json("submit", path)["warnings"])
