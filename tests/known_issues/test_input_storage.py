"""Valid jobs whose inputs are not stored."""

from support import faults
from support.harness import poll_until
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    assert_promise,
    fill_disk_until_noticed,
    known_issue,
    upload_job_input,
)


@known_issue("promise-3")
def test_added_nodes_admit_job_with_input_while_most_are_full(start_cluster):
    """A majority of the record holders must store the inputs, and full nodes remain holders."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1, 2)
    for index in range(3):
        fill_disk_until_noticed(cluster, index)
    cluster.start_nodes("--nodes", 5)
    job, _ = upload_job_input(cluster, 3)
    is_accepted = poll_until(
        lambda: cluster.post_job(job, node_index=3).status == 200, RECOVERY_TIMEOUT_S
    )
    assert_promise(is_accepted, cluster.post_job(job, node_index=3))
