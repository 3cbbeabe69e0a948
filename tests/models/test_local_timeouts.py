"""The commands that solve a job file on the client apply its timeouts."""

import signal
import time
from pathlib import Path

import pytest
from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import Client, wait_until, write_job
from support.isolation import UNISOLATED_ENVIRONMENT
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.scenarios import start_command


@pytest.mark.parametrize(
    ("command", "key"),
    [
        ("serial --raw raw", "solve_timeout_s"),
        ("serial --raw raw", "create_timeout_s"),
        ("model check", "solve_timeout_s"),
        ("run --in-process --raw raw", "solve_timeout_s"),
    ],
)
def test_hung_plugin_ends_the_command(
    client: Client, tmp_path: Path, command: str, key: str
) -> None:
    body = "create_body" if key == "create_timeout_s" else "fine_body"
    compile_slab_plugin(tmp_path, **{body: "sleep(100);"})
    keys = SLAB_JOB | {"model": {"source": "slab.so"}, key: 1}
    job_path = write_job(tmp_path / "job.toml", **keys)
    process = client.run(*command.split(), job_path, cwd=tmp_path, exit_code=1)
    assert f"longer than {key}=1" in process.stdout + process.stderr


def test_busy_command_model_ends_the_serial_solve(client: Client, tmp_path: Path) -> None:
    script = COUNTER_SCRIPT + "while [ $step != 30000000 ]; do step=$((step + 1)); done\n"
    job_path = write_counter_job(tmp_path / "job.toml", script=script, solve_timeout_s=1)
    process = client.run("serial", job_path, "--output", tmp_path / "result", exit_code=1)
    assert "longer than solve_timeout_s=1" in process.stderr


def test_suspension_does_not_count_for_a_command_model(tmp_path: Path) -> None:
    script = f"{COUNTER_SCRIPT}echo > {tmp_path}/started; /bin/sleep 0.2\n"
    job_path = write_counter_job(tmp_path / "job.toml", None, script, slices=1, solve_timeout_s=6)
    client = Client(environment=UNISOLATED_ENVIRONMENT)
    with start_command(client, "serial", job_path, "--output", tmp_path / "result") as process:
        wait_until((tmp_path / "started").exists)
        process.send_signal(signal.SIGSTOP)
        time.sleep(6.5)
        process.send_signal(signal.SIGCONT)
        _, stderr = process.communicate(timeout=60)
    assert process.returncode == 0, stderr
