"""Lets a test interrupt a long run without a race, and then finish it quickly."""

from support.harness import Cluster


def reduce_artificial_cost(cluster: Cluster) -> None:
    """Restarts all nodes with a thousandth of each job's `cost`."""
    cluster.stop_nodes()
    for node_index in range(len(cluster.nodes)):
        cluster.configure_node(node_index, cost_scale=0.001)
    cluster.start_nodes()
