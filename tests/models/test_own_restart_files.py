"""Command jobs that follow docs/ocean-models.md, or start from a restart file of the user."""

import re
import tomllib
from pathlib import Path
from typing import Any

import pytest
from support.command_models import read_files, write_command_job
from support.harness import REPOSITORY, Cluster
from support.shell_models import run_chain, run_serial, write_job

# Writes the number of steps since its launch or its last output, at every 30th step.
MEAN_SCRIPT = """read step < restart.txt; count=0
while [ $step != $2 ]; do step=$((step + 1)); count=$((count + 1))
  if [ $((step % 30)) = 0 ]; then echo $count > mean_$step; count=0; fi
done; echo $step > restart.txt"""

# Reads and names its files as MITgcm does with calendarDumps, which ignores a pChkptFreq of a
# month, and with an open boundary, whose pickup has a file for each tile.
MITGCM_SCRIPT = r"""while read line; do
  case $line in nIter0=*|nTimeSteps=*|pickupSuff=*) eval "${line%,}";; esac
done < data
step=$nIter0; value=0
for name in pickup.%s pickup_orlanskiE.%s.001.002; do
  [ $step = 0 ] || read value < $(printf $name $pickupSuff).data || exit 0
done
while [ $step != $((nIter0 + nTimeSteps)) ]; do step=$((step + 1)); value=$((value + 1))
  [ $((step % 30)) != 0 ] || echo $value > mean.$(printf %010d $step).data
done
for name in pickup.ckptA pickup_orlanskiE.ckptA.001.002; do
  printf '%7d\n' $value > $name.data; echo "timeStepNumber = $step" > $name.meta
done
echo 'Execution ended Normally' > STDOUT.0000"""


def write_mean_job(directory: Path, **keys: Any) -> Path:
    job_path = write_job(directory, MEAN_SCRIPT, {"restart.txt": "1\n"}, outputs=["mean_*"])
    job = tomllib.loads(job_path.read_text()) | {"first_step": 1} | keys
    return write_command_job(job_path, job)


@pytest.mark.parametrize(
    "keys",
    [{"slices": 1}, {"slices": 4, "step_multiple": 30}, {"slices": 2, "step_multiple": 10}],
)
def test_chain_can_start_inside_an_averaging_period(keys: dict[str, int], tmp_path: Path) -> None:
    run_serial(write_mean_job(tmp_path, steps=239, **keys))
    means = read_files(tmp_path / "result", "*/outputs/mean_*")
    counts = {Path(name).name: int(content) for name, content in means.items()}
    assert counts == {f"mean_{step}": min(step - 1, 30) for step in range(30, 241, 30)}


def test_later_restart_inside_an_averaging_period_is_refused(tmp_path: Path) -> None:
    error = run_serial(write_mean_job(tmp_path, steps=120, slices=2), exit_code=2)
    assert "restarting changes the model's outputs" in error


def test_continuation_cannot_start_inside_an_averaging_period(
    cluster: Cluster, tmp_path: Path
) -> None:
    job_path = write_mean_job(tmp_path, steps=70, slices=2, step_multiple=30)
    message = "starts at step 71; expected a multiple of step_multiple=30"
    assert message in run_chain(job_path, [{"steps": 60, "slices": 2}])[-1].stderr
    run_id = cluster.submit(job_path)
    job = {"steps": 60, "slices": 2, "continue_from": run_id}
    next_path = write_command_job(tmp_path / "next.toml", job)
    assert message in cluster.run("submit", next_path, exit_code=2).stderr
    cluster.run("wait", run_id)
    cluster.run("fetch", run_id, "--raw", tmp_path / "fetched")
    pattern = "slice_*/*/*"
    assert read_files(tmp_path / "fetched", pattern) == read_files(tmp_path / "run_0", pattern)


def test_documented_mitgcm_job_restarts_from_every_pickup(tmp_path: Path) -> None:
    section = (REPOSITORY / "docs/ocean-models.md").read_text().split("\n## MITgcm\n")[1]
    namelist, job_text = re.findall(r"```\w+\n(.*?)```", section, re.DOTALL)[:2]
    job_path = write_job(tmp_path, MITGCM_SCRIPT, {"data.template": namelist})
    job = tomllib.loads(job_text) | {"steps": 180, "slices": 3, "slots_per_solve": 1}
    job["model"] |= {"directory": "model", "command": ["./run.sh"]}
    run_serial(write_command_job(job_path, job))
    assert (tmp_path / "result/slice_00002/outputs/mean.0000000180.data").read_text() == "180\n"
    assert len(read_files(tmp_path / "result/slice_00002/state", "*")) == 4
