"""Valid jobs whose inputs are not stored."""

import faults
import numpy as np

from .basin import upload_basin
from .support import (
    HEARTBEAT_OPTIONS,
    RECOVERY_TIMEOUT_S,
    TINY_JOB,
    assert_promise,
    complete_on_node,
    has_exited,
    known_issue,
    start_command,
)


def delete_all_copies(cluster, digests):
    cluster.stop_nodes()
    for digest in digests:
        for index in faults.find_copies(cluster, digest):
            faults.get_blob_path(cluster, index, digest).unlink()
    cluster.start_nodes()


@known_issue("loss-4")
def test_fetch_fails_if_later_part_of_input_is_lost(start_cluster, tmp_path):
    """Only the loss of an input's first part fails a recomputation."""
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    parts = {
        "surface_temperature": np.full((1, 3, 3), 11),
        "surface_temperature.part1": np.full((1, 3, 3), 12),
    }
    inputs = upload_basin(
        cluster, **parts, surface_temperature_times=[0, 0.5], surface_temperature_range=[11, 12]
    )
    run_id = complete_on_node(cluster, 0, TINY_JOB | {"slices": 1, "model": {"inputs": inputs}})
    (event,) = cluster.get_accepted_events(run_id)
    delete_all_copies(cluster, [event["sha256"], inputs["surface_temperature.part1"]["sha256"]])
    with start_command(
        cluster, "fetch", run_id, "--retry-timeout", 5, "--raw", tmp_path / "raw"
    ) as process:
        assert_promise(has_exited(process, 3 * RECOVERY_TIMEOUT_S), "fetch still waits")
