"""Means that a restart has changed, and that the split check does not compare."""

from support.command_models import COUNTER_SCRIPT, write_command_job, write_counter_job
from support.harness import Client
from support.scenarios import assert_promise, known_issue


def make_script(*periods):
    """Writes the number of steps that each mean has covered, which a restart resets."""
    lines = [
        f"  count=$((step - {{{{start_step}}}})); [ $((step % {period})) = 0 ] &&"
        f" echo $((count < {period} ? count : {period})) > mean{period}d_$step.txt\n"
        for period in periods
    ]
    return COUNTER_SCRIPT.replace("done\n", "".join(lines) + "done\n")


def assert_whole_mean(job_path, name, period):
    result_directory = job_path.with_suffix("")
    process = Client(None).run("serial", job_path, "--raw", result_directory, exit_code=None)
    if "split check" in process.stderr or "step_multiple" in process.stderr:
        return
    (path,) = result_directory.glob(f"*/outputs/{name}")
    assert_promise(int(path.read_text()) == period, f"{name} covers {path.read_text()} steps")


@known_issue("wrong-46")
def test_mean_whose_name_differs_only_in_digits_is_checked(tmp_path):
    job_path = write_counter_job(tmp_path / "job.toml", {"outputs": ["mean*"]}, make_script(2, 8))
    assert_whole_mean(job_path, "mean8d_8.txt", 8)


@known_issue("wrong-46")
def test_start_of_a_continuation_with_one_slice_is_checked(tmp_path):
    model = {"outputs": ["mean*"]}
    job_path = write_counter_job(tmp_path / "job.toml", model, make_script(4), steps=6, slices=1)
    Client(None).run("serial", job_path, "--raw", tmp_path / "first")
    source = {"path": "first/slice_00000"}
    job = {"steps": 6, "slices": 1, "continue_from": source, "model": {"directory": "counter"}}
    assert_whole_mean(write_command_job(tmp_path / "next.toml", job), "mean4d_8.txt", 4)
