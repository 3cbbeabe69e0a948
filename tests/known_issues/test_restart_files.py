"""The files from which a command model starts."""

from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.scenarios import assert_promise, known_issue


@known_issue("loss-274")
def test_result_keeps_the_start_file_to_which_the_model_links(client, tmp_path):
    client.run("serial", write_counter_job(tmp_path / "job.toml"), "--output", tmp_path / "result")
    start_path = tmp_path / "result/slice_00003/state/restart.txt"
    expected_text = start_path.read_text()
    (tmp_path / "counter/seed.txt").symlink_to(start_path)
    script = COUNTER_SCRIPT.replace("sum=0", "read sum < seed.txt")
    job_path = write_counter_job(tmp_path / "job.toml", script=script)
    client.run("serial", job_path, "--output", tmp_path / "result", exit_code=None)
    assert_promise(start_path.read_text() == expected_text, start_path.read_text())
