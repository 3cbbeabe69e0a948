"""The first start of a cluster on several hosts."""

import contextlib

import pytest
from support.harness import TIMEOUT_S, Client, start_daemon
from support.network import reserve_port
from support.slurm import start_night


def test_listen_on_host_accepts_host_name(client, tmp_path):
    with contextlib.ExitStack() as stack:
        options = ["--port", reserve_port(stack), "--api-port", reserve_port(stack)]
    options += ["--directory", tmp_path, "--data-directory", "data", "--listen-on-host"]
    client.run("cluster", "init", *options, "localhost")
    client.run("cluster", "create", "--directory", tmp_path)
    with start_daemon(tmp_path / "hosts/localhost/parareald.toml"):
        assert "alive" in Client(tmp_path / "client.toml").run("cluster", "status").stdout


@pytest.mark.parametrize("host_numbers", ["1 2 3 4", "2 3 4 5"])
def test_slurm_night_runs_without_one_host(make_job, tmp_path, host_numbers):
    mocks = {
        "sinfo": 'for n in 1 2 3 4 5; do echo "host$n 127.0.0.9$n"; done',
        "srun": f"""while [ "$1" != bash ]; do shift; done
                    for n in {host_numbers}; do SLURMD_NODENAME=host$n "$@" & done""",
        "scancel": ":",
    }
    # SECONDS shortens the script's wait of 60 s for the last node to 5 s.
    variables = {"SLURM_JOB_NODELIST": "host[1-5]", "SLURMD_NODENAME": "host2", "SECONDS": "55"}
    with start_night(tmp_path, mocks, [make_job(name="night")], **variables) as process:
        assert process.wait(TIMEOUT_S) == 0
    assert (tmp_path / "results/night.nc").exists()
