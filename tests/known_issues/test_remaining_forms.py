"""Further forms of bugs whose first form is fixed."""

import time

from support import faults
from support.compute_nodes import list_members
from support.harness import poll_until, wait_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    known_issue,
)


@known_issue("security-100")
def test_token_that_was_revoked_after_a_backup_stays_revoked(start_cluster):
    cluster = start_cluster(2)
    cluster.run("token", "issue", "analyst")
    cluster.stop_nodes()
    backup_directories = [faults.snapshot_disk(cluster, index) for index in range(2)]
    cluster.start_nodes()
    cluster.run("token", "revoke", "analyst")
    cluster.stop_nodes()
    for index, backup_directory in enumerate(backup_directories):
        faults.restore_disk(cluster, index, backup_directory)
    cluster.recover()
    cluster.start_nodes()
    tokens = cluster.read_json("token", "list")["tokens"]
    assert_promise(not tokens, tokens)


@known_issue("hang-177")
def test_submission_succeeds_after_the_early_loss_of_the_second_node(start_cluster):
    cluster = start_cluster(1, *HEARTBEAT_OPTIONS)

    def join_storage_node(name):
        process = cluster.start_compute_node(name, role="storage")
        wait_until(lambda: list_members(cluster).get(name, {}).get("alive"))
        return process

    process = join_storage_node("second")
    time.sleep(2)
    process.kill()
    for name in ("third", "fourth", "fifth"):
        join_storage_node(name)

    def is_acknowledged():
        return cluster.post_job(TINY_JOB, "night").status == 200

    is_available = poll_until(is_acknowledged, RECOVERY_TIMEOUT_S)
    assert_promise(is_available, cluster.post_job(TINY_JOB, "night"))
