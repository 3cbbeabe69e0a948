"""Each restart of a run is compared with one launch, unless `check_every_restart` is false."""

import json
from pathlib import Path

import pytest
from support.harness import Cluster
from support.shell_models import run_chain, run_serial, write_job

# Ice forms from step 7 on, and changes the total. The restart file lacks it.
ICE_SCRIPT = """total=0; ice=0; [ $1 = 0 ] || read total < restart.txt
step=$1; while [ $step != $2 ]; do step=$((step + 1))
  [ $step -lt 7 ] || ice=$((ice + 1)); total=$((total + 1 + ice))
done; echo $total > restart.txt"""


def test_late_dependence_on_restarts_fails_its_first_wrong_slice(
    cluster: Cluster, tmp_path: Path
) -> None:
    job_path = write_job(tmp_path, ICE_SCRIPT, {}, 12, 6)
    message = "changes the model's state: steps 6 to 10 with a restart at step 8 differ"
    status = cluster.read_json("wait", cluster.submit(job_path), exit_code=1)
    assert message in status["error"]["message"]
    assert status["accepted_count"] == 4


def test_slice_before_a_failing_one_is_kept(tmp_path: Path) -> None:
    job_path = write_job(tmp_path, "[ $2 -le 6 ] || exit 3; echo $2 > restart.txt", {})
    assert "in the launch from step 6 to 8" in run_serial(job_path, exit_code=1)
    path = tmp_path / "result/partial/slice_00002/state/restart.txt"
    assert path.read_text() == "6\n"


def test_model_that_cannot_launch_two_slices_needs_the_key(tmp_path: Path) -> None:
    def write_short_job(**keys: bool) -> Path:
        script = "[ $(($2 - $1)) -le 4 ] || exit 3; echo $2 > restart.txt"
        job_path = write_job(tmp_path, script, {}, 12, 3, **keys)
        job_path.write_text(f"step_multiple = 2\n{job_path.read_text()}")
        return job_path

    assert "model.check_every_restart" in run_serial(write_short_job(), exit_code=1)
    run_serial(write_short_job(check_every_restart=False))
    assert (tmp_path / "result/slice_00002/state/restart.txt").read_text() == "12\n"


@pytest.mark.parametrize(
    ("checks_every_restart", "expected_work"), [(True, [8, 8, 2]), (False, [2, 2, 2])]
)
def test_work_counts_the_comparisons(
    checks_every_restart: bool, expected_work: list[int], tmp_path: Path
) -> None:
    keys = {"check_every_restart": checks_every_restart}
    run_chain(write_job(tmp_path, "echo $2 > restart.txt", {}, 8, 4, **keys), [])
    certificates = json.loads((tmp_path / "run_0/run.json").read_text())["slices"]
    assert [entry["work"] for entry in certificates[1:]] == expected_work
