"""All hosts of a cluster share its key and token."""

from support.harness import Client, format_toml
from support.scenarios import HEARTBEAT_OPTIONS, assert_promise, known_issue


@known_issue("security-4")
def test_token_of_a_removed_host_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(4, *HEARTBEAT_OPTIONS)
    token_path = cluster.get_node_directory(3) / cluster.read_node_config(3)["token_file"]
    (tmp_path / "kept-token").write_text(token_path.read_text())
    cluster.make_client(0).run("cluster", "remove", "node-3")
    config = {"api_urls": [cluster.nodes[0]["api_url"]], "token_file": "kept-token"}
    (tmp_path / "kept.toml").write_text(format_toml(config))
    process = Client(tmp_path / "kept.toml").run("cluster", "status", exit_code=None)
    assert_promise(process.returncode != 0, "the token is still accepted")
