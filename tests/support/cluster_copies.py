"""A backup of a cluster at other addresses."""

import shutil

from support import faults


def copy_cluster(original, backup):
    """Stops both, and gives `backup` the certificate, the ID and the data of `original`."""
    original.stop_nodes()
    backup.stop_nodes()
    for name in ("cluster.crt", "cluster.key"):
        shutil.copy(original.directory / name, backup.directory)
    former_id, cluster_id = (side.read_node_config(0)["cluster_id"] for side in (backup, original))
    backup.config_path.write_text(backup.config_path.read_text().replace(former_id, cluster_id))
    for index in range(len(original.nodes)):
        backup.configure_node(index, cluster_id=cluster_id)
        faults.restore_disk(backup, index, original.get_data_directory(index))
