"""Data sets and saved states whose disks are lost, and the cost of a data set's references."""

import re
from pathlib import Path

from support import faults
from support.data_sets import (
    find_blob_files,
    import_forcing,
    list_blobs,
    write_forced_job,
    write_forcing,
)
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.run_records import restart_with_keys
from support.scenarios import (
    FINAL_STATES,
    HEARTBEAT_OPTIONS,
    assert_promise,
    has_exited,
    known_issue,
    start_command,
)

DATA_SET_INPUTS = {"data_set": "forcing"}


@known_issue("loss-101", is_race=True)
def test_run_completes_after_the_loss_of_three_disks_of_seven(start_cluster, tmp_path):
    cluster = start_cluster(7, "--solve-slots", 0, *HEARTBEAT_OPTIONS)
    restart_with_keys(cluster, import_timeout_s=3)
    write_forcing(tmp_path, day_count=64)
    import_forcing(cluster, tmp_path)
    run_id = cluster.submit(write_forced_job(tmp_path, DATA_SET_INPUTS, steps=252))
    locations = [find_blob_files(cluster, digest) for digest in list_blobs(cluster)]
    node_indexes = list(min(locations, key=len))[:3]
    for index in node_indexes:
        cluster.configure_node(index, solve_slots=1)
    faults.replace_disks(cluster, *node_indexes)
    status = cluster.wait_for_state(run_id, *FINAL_STATES)
    assert status["state"] == "complete" or status["error"]["code"] == "input_lost"
    assert_promise(status["state"] == "complete", status.get("error"))


@known_issue("hang-121")
def test_fetch_ends_if_the_recomputation_of_a_state_fails(
    start_cluster, make_job, model_directory, model_environment, tmp_path
):
    failure_path = tmp_path / "failure"
    body = f'if (access("{failure_path}", F_OK) == 0) return 1; state[0] += step_count;'
    compile_slab_plugin(model_directory, body)
    cluster = start_cluster(5, *HEARTBEAT_OPTIONS, environment=model_environment)
    run_id = cluster.complete_run(make_job(**SLAB_JOB))
    failure_path.touch()
    digest = cluster.get_accepted_events(run_id)[1]["sha256"]
    cluster.stop_nodes()
    for path in find_blob_files(cluster, digest).values():
        path.unlink()
    cluster.start_nodes()
    with start_command(cluster, "fetch", run_id, "--raw", tmp_path / "raw") as process:
        assert_promise(has_exited(process, 15), "fetch has neither a result nor an error")


@known_issue("hang-181", is_race=True)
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

    first_bytes, _, last_bytes = map(measure_submission_bytes, (50, 400, 50))
    assert_promise(last_bytes < 1.25 * first_bytes, (first_bytes, last_bytes))
