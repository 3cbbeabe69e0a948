"""What a token, a model or a local process can reach by design."""

import socket
from pathlib import Path

from support.command_models import COUNTER_SCRIPT, write_counter_job
from support.harness import Client, wait_until
from support.isolation import UNISOLATED_ENVIRONMENT
from support.run_records import restart_with_keys
from support.scenarios import TINY_JOB, assert_promise, known_issue


def create_analyst(cluster, directory, name):
    issued = cluster.read_json("token", "issue", name, "--output", directory / name)
    return Client(issued["client_config"], cluster.environment)


@known_issue("security-101")
def test_analysts_model_cannot_read_a_file_beside_the_key(start_cluster, tmp_path):
    cluster = start_cluster(2, environment=UNISOLATED_ENVIRONMENT)
    canary_path = cluster.directory.resolve() / "canary"
    canary_path.touch((cluster.directory / "cluster.key").stat().st_mode)
    script = f"{COUNTER_SCRIPT}if [ -r {canary_path} ]; then echo readable > sum_$step.txt; fi\n"
    analyst = create_analyst(cluster, tmp_path, "ana")
    job_path = write_counter_job(tmp_path / "job.toml", script=script, steps=2, slices=1)
    analyst.run("fetch", analyst.complete_run(job_path), "--output", tmp_path / "result")
    output = (tmp_path / "result/slice_00000/outputs/sum_2.txt").read_text()
    assert_promise(output == "6\n", output)


@known_issue("security-103")
def test_analysts_have_their_own_runs_and_request_ids(start_cluster, make_job, tmp_path):
    cluster = start_cluster(2)
    first, second = (create_analyst(cluster, tmp_path, name) for name in ("ana", "bob"))
    arguments = ["submit", make_job(**TINY_JOB), "--request-id", "night"]
    run_id = first.run(*arguments).stdout.strip()
    can_read = second.run("status", run_id, exit_code=None).returncode == 0
    can_submit = second.run(*arguments, exit_code=None).returncode == 0
    assert_promise(can_submit and not can_read, f"{can_read=}, {can_submit=}")


@known_issue("security-105")
def test_shared_memory_link_needs_more_than_the_user_id(start_cluster):
    """The node waits for the member ID of a peer that it trusts, and closes any other at once."""
    cluster = start_cluster(1)
    restart_with_keys(cluster, shared_memory_links=True)
    suffix = "/" + cluster.read_json("cluster", "status")["nodes"][0]["address"]

    def find_socket_name():
        names = Path("/proc/net/unix").read_text().split()
        return next((n for n in names if n.startswith("@parareal-gang") and n.endswith(suffix)), "")

    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        connection.settimeout(2)
        connection.connect("\0" + wait_until(find_socket_name)[1:])
        try:
            connection.recv(1)
        except TimeoutError:
            assert_promise(False, "the node neither closes the connection nor asks for the key")
