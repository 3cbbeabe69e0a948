"""A removal whose write is delayed for longer than its lease."""

from support import faults
from support.harness import parse_node_indexes, poll_until
from support.scenarios import (
    RECOVERY_TIMEOUT_S,
    assert_promise,
    complete_on_node,
    get_member,
    known_issue,
)


class RatesWithPartitionAtRemoval(dict):
    """Link rates that isolate `node_index` before it sends the removal of `member_index`."""

    def __init__(self, cluster, node_index, member_index):
        super().__init__({(node_index, node_index): 0})  # LinkProxies does not read an empty dict.
        self.cluster = cluster
        self.node_index = node_index
        self.member_index = member_index
        self.has_partitioned = False

    def get(self, link, default=None):
        if (
            not self.has_partitioned
            and link[0] == self.node_index
            and get_member(self.cluster, self.member_index, self.node_index)["mode"] == "removed"
        ):
            faults.isolate_nodes(self.cluster, self.node_index)
            self.has_partitioned = True
        return super().get(link, default)


# A repair may add a holder before the delayed write arrives.
@known_issue("loss-35", is_race=True)
def test_removal_that_outlasts_its_lease_loses_no_complete_run(start_cluster):
    cluster = start_cluster(6, "--solve-slots", 1)
    faults.install_link_proxies(cluster)
    faults.assign_failure_domains(cluster, "aaaaab")
    cluster.wait_until_connected()
    run_id = complete_on_node(cluster, 0)
    holder_index = min(parse_node_indexes(cluster.get_status(run_id)["record_holders"]))
    first_index, second_index, *_ = (index for index in range(5) if index != holder_index)
    cluster.link_proxies.rates_bytes_s = RatesWithPartitionAtRemoval(cluster, first_index, 5)
    cluster.send_request(first_index, "PUT", "/v1/nodes/node-5/mode", {"mode": "removed"})
    cluster.make_client(second_index).run(
        "cluster", "remove", f"node-{holder_index}", "--retry-timeout", 20, exit_code=None
    )
    faults.restore_links(cluster)

    def has_failed():
        return cluster.get_status(run_id, second_index).get("state") == "failed"

    assert_promise(
        not poll_until(has_failed, RECOVERY_TIMEOUT_S), cluster.get_status(run_id, second_index)
    )
