"""Runs the backup and restore commands of docs/operations.md on a local cluster."""

import functools
import os
import re
import shutil
import subprocess

from support.harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S
from support.scenarios import HEARTBEAT_OPTIONS, TINY_JOB, complete_on_node

# Executes each remote command locally, on the node's data directory.
MOCKS = """
hosts="node-0 node-1 node-2"
ssh() {
  local data_directory=$CLUSTER/$1/data
  local config=$CLUSTER/$1/node.toml
  shift
  set -- "${@/\\/etc\\/parareal\\/parareald.toml/$config}"
  case $* in
    "sudo systemctl stop parareald") parareal cluster down --directory "$CLUSTER" ;;
    "sudo systemctl start parareald") parareal cluster up --directory "$CLUSTER" ;;
    "sudo install -d -o parareal -g parareal -m 700 /var/lib/parareal")
      mkdir -p "$data_directory" ;;
    *)
      if [[ $* != "sudo -u parareal "* ]]; then
        echo "$*: only the owner can open the data directory, whose mode is 0700" >&2
        exit 1
      fi
      set -- run_from_private_home "${@:4}"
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


def read_runbook_scripts(heading):
    runbook = (REPOSITORY / "docs/operations.md").read_text()
    section = runbook.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def read_recovery_script() -> str:
    (script,) = read_runbook_scripts("Recovering a cluster")
    return script


def run_runbook_script(cluster, working_directory, script):
    variables = {
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "CLUSTER": str(cluster.directory),
    }
    if not (working_directory / "cluster").exists():
        (working_directory / "cluster").symlink_to(cluster.directory)
    command = ["bash", "-euc", MOCKS + script]
    subprocess.run(
        command, cwd=working_directory, env=os.environ | variables, check=True, timeout=TIMEOUT_S
    )


def test_documented_restore_returns_to_the_backup(start_cluster, tmp_path):
    backup_script, *restore_scripts = read_runbook_scripts("Backup and restore")
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_script = functools.partial(run_runbook_script, cluster, tmp_path)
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
        assert cluster.start_node(1).wait(TIMEOUT_S) == 3
        assert "parareal cluster recover" in cluster.read_log(1).splitlines()[-1]
        run_script(read_recovery_script())
    finally:
        recovery_directory.rmdir()
        for path in tmp_path.glob("*/*.tar"):
            path.unlink()
    assert cluster.read_json("verify", deleted_id, "--serial")["verified"]
    assert later_id not in cluster.run("list").stdout
    assert complete_on_node(cluster, 1, request_id="later") == later_id


def test_documented_restore_works_on_a_reinstalled_host(start_cluster, tmp_path):
    backup_script, *restore_scripts = read_runbook_scripts("Backup and restore")
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    run_id = complete_on_node(cluster, 0)
    run_runbook_script(cluster, tmp_path, backup_script)
    cluster.exit_stack.callback(shutil.rmtree, tmp_path / "backup")
    cluster.stop_nodes()
    for index in range(3):
        shutil.rmtree(cluster.get_data_directory(index))
    run_runbook_script(cluster, tmp_path, "".join(restore_scripts) + read_recovery_script())
    assert cluster.read_json("verify", run_id, "--serial")["verified"]


def test_merge_of_the_replaced_directories_keeps_restored_and_later_runs(start_cluster, tmp_path):
    backup_script, restore_script = read_runbook_scripts("Backup and restore")
    cluster = start_cluster(3, *HEARTBEAT_OPTIONS)
    cluster.exit_stack.callback(shutil.rmtree, tmp_path)
    deleted_id = complete_on_node(cluster, 0)
    run_runbook_script(cluster, tmp_path, backup_script)
    cluster.run("delete", deleted_id)
    later_id = complete_on_node(cluster, 0, TINY_JOB | {"steps": 44}, request_id="later")
    run_runbook_script(cluster, tmp_path, restore_script + read_recovery_script())
    cluster.stop_nodes()
    for path in tmp_path.glob("replaced.*/*.tar"):
        shutil.unpack_archive(path, tmp_path / path.stem)
    cluster.recover("--merge", *tmp_path.glob("node-*"))
    cluster.start_nodes()
    for run_id in (deleted_id, later_id):
        assert cluster.read_json("verify", run_id, "--serial")["verified"]
