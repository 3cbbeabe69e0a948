"""Runs the backup and restore commands of docs/operations.md on a local cluster."""

import os
import re
import subprocess

from harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S
from known_issues.support import HEARTBEAT_OPTIONS, complete_on_node

# Executes each remote command locally, on the node's data directory.
MOCKS = """
hosts="node-0 node-1 node-2"
ssh() {
  local data_directory=$CLUSTER/$1/data
  shift
  case $* in
    "sudo systemctl stop parareald") parareal cluster down --directory "$CLUSTER" ;;
    "sudo systemctl start parareald") parareal cluster up --directory "$CLUSTER" ;;
    *)
      [[ $1 != sudo ]] || set -- run_from_private_home "${@:4}"
      "${@/\\/var\\/lib\\/parareal/$data_directory}" ;;
  esac
}
run_from_private_home() (
  cd "$(mktemp -d home.XXXXXX)"
  trap 'rmdir "$PWD"' EXIT
  chmod 0 .
  [[ $EUID != 0 ]] || set -- setpriv --bounding-set=-dac_override,-dac_read_search "$@"
  "$@"
)
"""


def test_documented_restore_returns_to_the_backup(start_cluster, tmp_path):
    runbook = (REPOSITORY / "docs/operations.md").read_text()
    section = runbook.split("\n## Backup and restore\n")[1].split("\n## ")[0]
    backup_script, *restore_scripts = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    variables = {
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "CLUSTER": str(cluster.directory),
    }

    def run_script(script):
        command = ["bash", "-euc", MOCKS + script]
        subprocess.run(
            command, cwd=tmp_path, env=os.environ | variables, check=True, timeout=TIMEOUT_S
        )

    deleted_id = complete_on_node(cluster, 0)
    recovery_directory = cluster.get_data_directory(0) / "lost+found"
    recovery_directory.mkdir(mode=0)
    try:
        run_script(backup_script)
        cluster.run("delete", deleted_id)
        later_id = complete_on_node(cluster, 0, request_id="later")
        run_script(backup_script)  # It must not overwrite the first backup.
        assert b"lost+found" not in (tmp_path / "backup/node-0.tar").read_bytes()
        run_script("".join(restore_scripts))
    finally:
        recovery_directory.rmdir()
        for path in tmp_path.glob("*/*.tar"):
            path.unlink()
    assert cluster.read_json("verify", deleted_id, "--serial")["verified"]
    assert later_id not in cluster.run("list").stdout
    assert complete_on_node(cluster, 1, request_id="later") == later_id
