"""The queue and the compute nodes of a cluster."""

from support.harness import wait_until
from support.run_records import restart_with_keys
from support.scenarios import (
    SLEEPING_JOB,
    assert_promise,
    kill_nodes,
    known_issue,
    submit_to_node,
)


@known_issue("promise-173")
def test_owner_gets_a_turn_if_owners_outnumber_the_started_runs(start_cluster):
    cluster = start_cluster(3)
    restart_with_keys(cluster, max_started_runs=1)
    run_ids = [
        submit_to_node(cluster, 0, SLEEPING_JOB | {"owner": owner}, f"run-{index}")
        for index, owner in enumerate(["first", "first", "first", "first", "second"])
    ]

    def find_started_id():
        return next((i for i in run_ids if cluster.get_status(i)["state"] == "running"), None)

    started_ids = []
    for _ in range(3):
        started_ids.append(wait_until(find_started_id))
        cluster.run("cancel", started_ids[-1])
    assert_promise(run_ids[-1] in started_ids, [run_ids.index(i) for i in started_ids])


@known_issue("hang-101")
def test_one_of_nine_silent_nodes_can_be_removed(start_cluster):
    cluster = start_cluster(24, "--solve-slots", 0)
    kill_nodes(cluster, *range(15, 24))
    cluster.wait_until_connected(range(15))
    arguments = ["cluster", "remove", "node-23", "--retry-timeout", 5]
    process = cluster.make_client(0).run(*arguments, exit_code=None)
    assert_promise(process.returncode == 0, process.stderr)
