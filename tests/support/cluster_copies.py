"""A backup of a cluster at other addresses."""

import shutil

from support import faults


def copy_cluster(original, backup):
    """Stops both, and gives `backup` the certificate and the data directories of `original`."""
    original.stop_nodes()
    backup.stop_nodes()
    for name in ("cluster.crt", "cluster.key"):
        shutil.copy(original.directory / name, backup.directory)
    for index in range(len(original.nodes)):
        faults.restore_disk(backup, index, original.get_data_directory(index))
