"""The job key `duration`, and the keys that the error for an unknown one lists."""

import re
from pathlib import Path

import pytest
from support.command_models import write_counter_job
from support.harness import REPOSITORY, format_toml

MODEL = {"grid": [8, 6, 2], "dt_s": 3600, "start_date": "2001-02-01"}


def write_duration_job(directory, **keys):
    path = directory / "duration.toml"
    path.write_text(format_toml({"slices": 4, "model": MODEL} | keys))
    return path


@pytest.mark.parametrize(
    ("duration", "keys", "step_count"),
    [
        ("2 Years", {}, 2 * 365 * 24),
        ("1 month", {"output": {"means": "month"}}, 28 * 24),
        ("1 month", {"model": MODEL | {"start_date": "2001-03-01"}}, 31 * 24),
        ("day", {"model": MODEL | {"dt_s": 1000}}, 87),
    ],
)
def test_duration_is_the_job_with_its_steps(cluster, tmp_path, duration, keys, step_count):
    job = {"slices": 4, "model": MODEL} | keys
    documents = [job | {"steps": step_count}, job | {"duration": duration}]
    plan = cluster.send_request(0, "POST", "/v1/plan?sample=0", {"jobs": documents}).body
    file_plan = cluster.read_json("plan", write_duration_job(tmp_path, duration=duration, **keys))
    assert len({entry["problem_sha256"] for entry in plan["jobs"] + file_plan["jobs"]}) == 1


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"duration": "1 day", "steps": 24}, "either duration or steps"),
        ({"duration": "1.5 years"}, "a whole number of hours"),
        ({"duration": 10}, "a whole number of hours"),
        ({"duration": "2 hours"}, "at most steps=2"),
        ({"duration": "999999999999 years"}, "at most a million years"),
        ({"duration": "999999999999 days"}, "expected at most 1000000000000"),
    ],
)
def test_invalid_duration_is_refused(cluster, tmp_path, keys, message):
    assert message in cluster.run("plan", write_duration_job(tmp_path, **keys), exit_code=2).stderr
    response = cluster.post_job({"slices": 4, "model": MODEL} | keys)
    assert response.status == 400
    assert message in response.body["error"]["message"]


def test_command_model_counts_in_its_own_calendar(cluster, tmp_path):
    def write_job(**clock: object) -> Path:
        path = write_counter_job(tmp_path / "job.toml", clock)
        path.write_text(re.sub(r"(?m)^steps = .*", 'duration = "1 year"', path.read_text()))
        return path

    assert "has no step_duration_s or dt_s" in cluster.run("plan", write_job(), exit_code=2).stderr
    path = write_job(dt_s=86400, start_date="2000-01-01", calendar="standard")
    run_id = cluster.complete_run(path)
    assert cluster.get_status(run_id)["step_count"] == 366


def test_unknown_key_lists_each_documented_key_once(client, make_job, tmp_path):
    process = client.run("serial", make_job(stpes=1), "--raw", tmp_path / "raw", exit_code=2)
    keys = process.stderr.strip().partition("expected one of ")[2].split(", ")
    assert len(keys) == len(set(keys))
    assert {"steps", "duration", "continue_from", "ensemble", "output"} <= set(keys)
    pages = "".join(
        (REPOSITORY / f"docs/{name}.md").read_text() for name in ("jobs", "command-models")
    )
    assert [key for key in keys if not re.search(rf"`\[?{key}\b", pages)] == []
