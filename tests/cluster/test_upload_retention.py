"""Deleting a run frees the uploads of its inputs."""

from support import faults
from support.harness import wait_until
from support.scenarios import HEARTBEAT_OPTIONS, complete_on_node, upload_job_input


def test_deletion_frees_the_uploads_of_a_plan_on_other_nodes(start_cluster):
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    for index in range(3):
        job, digest = upload_job_input(cluster, index)
    cluster.run("delete", complete_on_node(cluster, 0, job))
    wait_until(lambda: not faults.find_copies(cluster, digest))
