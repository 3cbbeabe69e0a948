"""Records a history on a local cluster while injecting faults."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from .cluster_checks import check_deleted_blobs, check_disk_copies
from .compute_fleet import ComputeFleet
from .inventory import merge_disk_scans, scan_disk
from .local_cluster import ClusterOptions, LocalNode, open_local_cluster
from .local_operator import Operator
from .operations import HistoryWriter, Operation, read_clock, read_history
from .recorder import RecorderOptions, record_history
from .store import DirectoryStore, Store, StoreClient
from .thinning_checks import check_thinned_disks
from .timeline import build_timelines

_INVENTORY_INTERVAL_S = 0.5


def record_local_history(
    options: RecorderOptions,
    history_path: Path,
    cluster_options: ClusterOptions,
    run_load_phase: Callable[[Operator], None],
) -> None:
    """The nodes' logs and disks remain in `cluster/` beside `history_path`."""
    directory = history_path.with_name("cluster")
    directory.mkdir()
    with (
        contextlib.closing(HistoryWriter(history_path)) as history,
        _open_store(directory / "store", cluster_options.has_bucket) as store,
        open_local_cluster(options.executable, directory, cluster_options, store) as cluster,
        contextlib.closing(
            ComputeFleet(
                cluster,
                str(options.executable.with_name("parareald")),
                history,
                cluster_options.compute_node_count,
                options.seed,
            )
        ) as fleet,
    ):
        record_history(
            cluster.config,
            options,
            history,
            lambda session: run_load_phase(Operator(cluster, session, history, options, fleet)),
            StoreClient(store, history),
            fleet.kill_all_nodes,
        )
        history.append(_wait_for_disks(history_path, cluster.nodes, options.recovery_timeout_s))


def _open_store(directory: Path, is_bucket: bool) -> contextlib.AbstractContextManager[Store]:
    if not is_bucket:
        return contextlib.nullcontext(DirectoryStore(directory))
    from .bucket import open_bucket_store  # Needs more than the standard library.

    return open_bucket_store(directory)


def _wait_for_disks(history_path: Path, nodes: list[LocalNode], timeout_s: float) -> Operation:
    """Returns the first inventory that has no violation, or the last before timeout_s."""
    operations = read_history(history_path)
    runs = build_timelines(operations)
    deadline_s = read_clock() + timeout_s
    while True:
        inventory = merge_disk_scans([scan_disk(node.data_directory) for node in nodes])
        violations = [
            *check_disk_copies([inventory], runs),
            *check_thinned_disks([*operations, inventory], runs),
            *check_deleted_blobs([*operations, inventory], runs),
        ]
        if not violations or read_clock() > deadline_s:
            return inventory
        time.sleep(_INVENTORY_INTERVAL_S)
