"""Many nights in a row on the same storage nodes, each with new compute nodes."""

import argparse
import statistics
import time

from night_benchmark.client import Document
from night_benchmark.cluster import Cluster, describe_cluster
from night_benchmark.counters import read_counters, sum_counter_increases

# In heartbeat intervals. A compute node is forgotten about 65 after its end.
EXPIRY_TIMEOUT = 150
IDLE_PERIOD = 20
NIGHTS_PER_STORAGE_OUTAGE = 3


def measure_idle_cluster(options: argparse.Namespace, cluster: Cluster) -> Document:
    """Waits until the compute nodes are forgotten. The rates are means over the storage nodes."""
    deadline_s = time.monotonic() + EXPIRY_TIMEOUT * options.heartbeat_interval_s
    while (
        member_count := len(cluster.client.list_nodes())
    ) > options.storage_nodes and time.monotonic() < deadline_s:
        time.sleep(5 * options.heartbeat_interval_s)
    idle_cluster = describe_cluster(cluster.client, cluster.local_nodes)
    initial_counters = read_counters(idle_cluster)
    time.sleep(IDLE_PERIOD * options.heartbeat_interval_s)
    totals = sum_counter_increases(idle_cluster, initial_counters, read_counters(idle_cluster))
    return {
        "member_count": member_count,
        "sent_messages_per_s": totals["sent_messages"] / totals["clock_seconds"],
        "sent_bytes_per_s": totals["sent_message_bytes"] / totals["clock_seconds"],
        "daemon_cpu_share": totals["daemon_cpu_seconds"] / totals["clock_seconds"],
    }


def format_nights(nights: list[Document]) -> list[str]:
    row = "{:>5} {:>12} {:>13} {:>8} {:>16} {:>8} {:>6}".format
    titles = ("night", "makespan, s", "/ live floor", "members", "idle messages/s", "bytes/s")
    ratios = [night["live_floor_ratio"] for night in nights]
    return [
        row(*titles, "CPU"),
        *(
            row(
                index,
                f"{night['makespan_s']:.1f}",
                f"{night['live_floor_ratio']:.2f}",
                night["member_count"],
                f"{night['sent_messages_per_s']:.1f}",
                f"{night['sent_bytes_per_s']:.0f}",
                f"{night['daemon_cpu_share']:.2%}",
            )
            + (f"  without {night['stopped_node']}" if night["stopped_node"] else "")
            for index, night in enumerate(nights, start=1)
        ),
        f"nights       {len(nights)}; median makespan / live floor {statistics.median(ratios):.2f}",
    ]
