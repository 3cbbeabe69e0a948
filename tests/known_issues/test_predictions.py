"""Predicted finishes and limits on the work that a run misses."""

import re
import subprocess
import sys
from pathlib import Path

from support.harness import REPOSITORY, Cluster
from support.scenarios import assert_promise, known_issue, run_disabled_simulator_test


@known_issue("promise-77")
def test_forecast_of_an_unsplit_night_is_within_ten_percent() -> None:
    run_disabled_simulator_test(
        "NightTest.DISABLED_ForecastOfAnUnsplitNightWithIdleSlotsIsWithin10Percent",
        "the forecast is late",
    )


@known_issue("promise-110")
def test_later_loss_of_accuracy_stays_within_the_work_limit() -> None:
    run_disabled_simulator_test(
        "SingleSweepTest.DISABLED_LaterLossOfAccuracyStaysWithinWorkLimit",
        "W exceeds max_work_ratio",
        program="scheme_test",
    )


@known_issue("promise-100")
def test_documented_study_stays_within_the_work_limit(cluster: Cluster, tmp_path: Path) -> None:
    page = (REPOSITORY / "docs/study.md").read_text()
    (ensemble_job,) = re.findall(r"(?ms)^```toml\n(.*?)^```", page)
    job_path = tmp_path / "study.toml"
    job_path.write_text(ensemble_job.split("[ensemble")[0])
    currents_script = REPOSITORY / "examples/study/currents.py"
    subprocess.run([sys.executable, currents_script], cwd=tmp_path, check=True)
    (plan,) = cluster.read_json("plan", job_path)["jobs"]
    assert "within the limit of 1.2" in plan["scheme"]["reason"]
    work_ratio = cluster.get_status(cluster.complete_run(job_path))["work_ratio"]
    assert_promise(work_ratio <= 1.2, f"W={work_ratio}; predicted {plan['work_ratio']}")


@known_issue("test-2")
def test_slow_nodes_do_not_lengthen_a_split_run() -> None:
    run_disabled_simulator_test(
        "NightTest.DISABLED_SlowNodesDoNotLengthenASplitRun", "slow nodes lengthen the run"
    )
