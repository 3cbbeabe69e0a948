"""The copies of a job's inputs, when disks are full or lose them."""

import faults
from harness import wait_until
from known_issues.support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    complete_on_node,
    fill_disk_until_noticed,
    upload_job_input,
)


def test_added_nodes_admit_job_with_input_while_most_are_full(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    faults.mount_small_disks(cluster, 0, 1, 2)
    for index in range(3):
        fill_disk_until_noticed(cluster, index)
    cluster.start_nodes("--nodes", 5)
    job, _ = upload_job_input(cluster, 3)
    wait_until(lambda: cluster.post_job(job, node_index=3).status == 200, RECOVERY_TIMEOUT_S)
    complete_on_node(cluster, 3, job)
