"""Data sets with more runs than references."""

import re
from collections.abc import Callable
from pathlib import Path

from support.data_sets import (
    find_blob_files,
    import_forcing,
    list_blobs,
    list_data_sets,
    make_file_inputs,
    write_forced_job,
    write_forcing,
)
from support.harness import Cluster, wait_until
from support.scenarios import HEARTBEAT_OPTIONS

DATA_SET_INPUTS = {"data_set": "forcing"}


def test_submission_writes_as_much_with_many_runs_on_its_data_set(start_cluster, tmp_path):
    cluster = start_cluster(3, "--solve-slots", 0)
    write_forcing(tmp_path, day_count=4)
    import_forcing(cluster, tmp_path)

    def read_written_bytes():
        text = Path(f"/proc/{cluster.nodes[0]['pid']}/io").read_text()
        return int(re.search(r"wchar: (\d+)", text)[1])

    def measure_submission_bytes(member_count):
        ensemble = {"values": {"tolerance": list(range(1, member_count + 1))}}
        job_path = write_forced_job(tmp_path, DATA_SET_INPUTS, steps=2, slices=1, ensemble=ensemble)
        start_bytes = read_written_bytes()
        cluster.run("submit", job_path)
        return read_written_bytes() - start_bytes

    # The register has up to 64 references.
    _, first_bytes, _, last_bytes = map(measure_submission_bytes, (64, 50, 400, 50))
    assert last_bytes < 1.25 * first_bytes


def test_temporary_data_set_is_repaired_after_its_newest_runs_are_deleted(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(5, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    write_forcing(tmp_path, day_count=4)
    import_forcing(cluster, tmp_path)
    write_forcing(tmp_path, seed=2, day_count=4)
    series = make_file_inputs(series=True)["surface_temperature"]
    inputs = {"data_set": "forcing", "surface_temperature": series}
    ensemble = {"values": {"tolerance": list(range(1, 71))}}
    job_path = write_forced_job(tmp_path, inputs, steps=2, slices=1, ensemble=ensemble)
    run_ids = cluster.run("submit", job_path).stdout.split()
    (name,) = set(list_data_sets(cluster)) - {"forcing"}
    deleted_ids = run_ids[1:]
    cluster.run("cancel", *deleted_ids)
    cluster.run("delete", *deleted_ids)
    digests = list(list_blobs(cluster, name))
    lost_index = max(find_blob_files(cluster, digests[0]))
    cluster.kill_node(lost_index)

    def count_live_copies() -> int:
        return min(len(set(find_blob_files(cluster, d)) - {lost_index}) for d in digests)

    wait_until(lambda: count_live_copies() >= 3)
    cluster.run("cancel", run_ids[0])
    cluster.run("delete", run_ids[0])
    wait_until(lambda: name not in list_data_sets(cluster))
