"""A continuation of a model that deliberately reads the first file of a series is refused."""

from pathlib import Path

from support.scenarios import assert_promise, known_issue
from support.shell_models import run_chain, write_job

# Writes a snapshot in every fourth step. Its outputs are anomalies from the first snapshot.
SCRIPT = """total=0; [ $1 = 0 ] || read total < restart.txt
step=$1; while [ $step != $2 ]; do step=$((step + 1)); total=$((total + 1))
  [ $((step % 4)) != 0 ] || echo $total > restart.year_$((step / 4))
  for name in restart.year_*; do break; done
  if [ -f $name ]; then read reference < $name; echo $((total - reference)) > out_$step; fi
done; echo $total > restart.txt"""


@known_issue("promise-568")
def test_model_that_reads_its_first_snapshot_can_be_continued(tmp_path: Path) -> None:
    job_path = write_job(tmp_path, SCRIPT, {}, 8, 4, state=["restart.*"], outputs=["out_*"])
    process = run_chain(job_path, [{"steps": 4, "slices": 2, "step_multiple": 2}])[-1]
    assert_promise(process.returncode == 0, process.stderr)
    assert (tmp_path / "run_1/slice_00001/outputs/out_12").read_text() == "8\n"
