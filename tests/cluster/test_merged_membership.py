"""A run that has joined its ensemble, or gained a setting, after a backup."""

from cluster.test_merged_retries import make_backup, merge_directories, restore_backup
from support.scenarios import HEARTBEAT_OPTIONS, TINY_JOB


def test_merge_keeps_what_a_repeated_submission_has_added(start_cluster, make_job, tmp_path):
    cluster = start_cluster(2, *HEARTBEAT_OPTIONS)
    values = {"steps": [40, 80]}

    def complete_ensemble(name, values, *options):
        job_path = make_job(**TINY_JOB, name=name, ensemble={"values": values})
        process = cluster.run("submit", job_path, "--request-id", name, *options)
        cluster.run("wait", *process.stdout.split())

    complete_ensemble("joined", values, "--member", 0)
    complete_ensemble("extended", values)
    backup_directory = make_backup(cluster, tmp_path / "backup")
    complete_ensemble("joined", values)
    complete_ensemble("extended", values | {"slices": [4, 4]})
    merge_directories(cluster, restore_backup(cluster, backup_directory))
    cluster.run("wait", "--ensemble", "joined")
    runs = cluster.read_json("list", "--ensemble", "extended")["runs"]
    assert [run["ensemble"]["settings"].get("slices") for run in runs] == [4, 4]
