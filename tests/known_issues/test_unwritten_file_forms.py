"""Command models whose states drop a restart file that a launch has not written."""

from support.command_models import write_command_job
from support.scenarios import assert_promise, known_issue
from support.shell_models import write_job

# Writes one file in the first step of each year, and reads the previous year's in the last.
PREVIOUS_YEAR_SCRIPT = """total=0; [ $1 = 0 ] || read total < restart_total
step=$1; while [ $step != $2 ]; do
  year=$((2000 + step / 12)); step=$((step + 1)); total=$((total + 1)); previous=0
  [ $((step % 12)) != 1 ] || echo $total > restart_$year
  if [ $((step % 12)) = 0 -a -f restart_$((year - 1)) ]; then
    read previous < restart_$((year - 1))
  fi
  ACTION
done; echo $total > restart_total"""


def assert_result_or_refusal(client, job_path, pattern, expected_text):
    output_directory = job_path.parent / "result"
    process = client.run("serial", job_path, "--raw", output_directory, exit_code=None)
    if process.returncode != 0:
        assert "restarting changes the model's" in process.stderr
        return
    (path,) = output_directory.glob(pattern)
    text = path.read_text()
    assert_promise(text == expected_text, f"{path.name} has {text!r}; expected {expected_text!r}")


@known_issue("wrong-350")
def test_output_that_depends_on_a_dropped_file_is_right_or_refused(client, tmp_path):
    script = PREVIOUS_YEAR_SCRIPT.replace("ACTION", "echo $((total - previous)) > out_$step")
    job_path = write_job(tmp_path, script, {}, 48, 12, state=["restart_*"], outputs=["out_*"])
    assert_result_or_refusal(client, job_path, "slice_00011/**/out_48", "23\n")


@known_issue("wrong-351")
def test_continuation_that_needs_a_dropped_file_is_right_or_refused(client, tmp_path):
    script = PREVIOUS_YEAR_SCRIPT.replace("ACTION", "total=$((total + previous))")
    job_path = write_job(tmp_path, script, {}, 20, 5, state=["restart_*"])
    client.run("serial", job_path, "--output", tmp_path / "first")
    job = {
        "steps": 4,
        "slices": 2,
        "continue_from": {"path": "first/slice_00004"},
        "model": {"directory": "model"},
    }
    job_path = write_command_job(tmp_path / "next.toml", job)
    assert_result_or_refusal(client, job_path, "slice_00001/state/restart_total", "25\n")


@known_issue("promise-352")
def test_model_with_dated_restarts_and_a_maximum_launch_length_completes(client, tmp_path):
    script = """[ $(($2 - $1)) -le 60 ] || exit 3
total=0; [ $1 = 0 ] || read total < restart_$1
echo $((total + $2 - $1)) > restart_$2"""
    job_path = write_job(tmp_path, script, {}, 144, 12, state=["restart_*"])
    process = client.run("serial", job_path, "--raw", tmp_path / "result", exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)
