"""A cluster that grows while one of its nodes is partitioned."""

import re

from support import faults
from support.harness import format_toml


def grow_without_first_node(cluster):
    """Founds `cluster` anew with three nodes, isolates node 0, and then adds the other nodes."""
    faults.install_link_proxies(cluster)
    cluster.stop_nodes()
    seed_addresses = cluster.read_node_config(0)["seed_addresses"][:3]
    indexes = range(len(cluster.nodes))
    for index in indexes:
        faults.wipe_disk(cluster, index)
        config = cluster.read_node_config(index) | {"seed_addresses": seed_addresses}
        del config["cluster_id"]
        (cluster.get_node_directory(index) / "node.toml").write_text(format_toml(config))
    cluster.config_path.write_text(re.sub("cluster_id = .*", "", cluster.config_path.read_text()))
    config_paths = sorted(cluster.directory.glob("*/node.toml"))
    cluster.run("cluster", "create", *config_paths, "--directory", cluster.directory)
    for index in indexes[:3]:
        cluster.start_node(index)
    cluster.wait_until_connected(indexes[:3])
    faults.isolate_nodes(cluster, 0)
    cluster.wait_until_connected([0])
    for index in indexes[3:]:
        cluster.start_node(index)
    cluster.wait_until_connected(indexes[1:])
