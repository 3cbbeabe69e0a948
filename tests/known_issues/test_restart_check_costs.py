"""The comparison of a command model's restarts takes more work than expected."""

from pathlib import Path

from support.harness import Cluster
from support.isolation import UNISOLATED_ENVIRONMENT
from support.scenarios import assert_promise, known_issue
from support.shell_models import run_serial, write_job


@known_issue("hang-780")
def test_passing_failure_of_later_steps_repeats_no_earlier_slice(tmp_path: Path) -> None:
    """The first three launches that pass step 8 fail."""
    script = f"""read count < {tmp_path}/count
[ $count = 0 ] || echo $1 >> {tmp_path}/starts
if [ $2 -gt 8 -a $count -lt 3 ]; then echo $((count + 1)) > {tmp_path}/count; exit 3; fi
echo $2 > restart.txt"""
    (tmp_path / "count").write_text("0\n")
    run_serial(write_job(tmp_path, script, {}, 10, 5), **UNISOLATED_ENVIRONMENT)
    start_steps = (tmp_path / "starts").read_text().split()
    assert_promise("0" not in start_steps, start_steps)


@known_issue("promise-784")
def test_plan_predicts_the_work_of_a_sampled_run_with_a_carried_file(
    cluster: Cluster, tmp_path: Path
) -> None:
    script = "echo $2 > restart_total; [ $1 != 0 ] || echo 1 > restart_grid"
    job_path = write_job(tmp_path, script, {}, state=["restart_*"], check_every_restart=False)
    predicted_ratio = cluster.read_json("plan", job_path)["jobs"][0]["work_ratio"]
    work_ratio = cluster.read_json("wait", cluster.submit(job_path))["work_ratio"]
    assert_promise(work_ratio < 2 * predicted_ratio, (work_ratio, predicted_ratio))
