"""Data sets and saved states whose disks are lost, and the cost of a data set's references."""

import concurrent.futures
import re
import signal
import threading
import time
from pathlib import Path

import pytest
from support import faults
from support.data_sets import (
    find_blob_files,
    import_forcing,
    list_blobs,
    write_forced_job,
    write_forcing,
)
from support.harness import poll_until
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


@known_issue("loss-200", is_race=True)
@pytest.mark.parametrize("paused_index", range(3))
def test_refused_deletion_of_a_data_set_has_no_later_effect(start_cluster, tmp_path, paused_index):
    """The bug needs a pause of the data set's first holder, which the API does not name."""
    cluster = start_cluster(3)
    live_index = (paused_index + 1) % 3
    write_forcing(tmp_path, day_count=4)
    path = f"/v1/data-sets/{import_forcing(cluster, tmp_path)['data_set_id']}"
    run_id = cluster.complete_run(write_forced_job(tmp_path, DATA_SET_INPUTS, steps=2, slices=1))
    stop_event, status_codes = threading.Event(), set()

    def repeat_deletion():
        while not stop_event.is_set():
            status_codes.add(cluster.send_request(live_index, "DELETE", path).status)

    def is_deleted():
        return cluster.send_request(live_index, "GET", path).status == 404

    try:
        # The pause must begin between a deletion's lookup and its change.
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            for _ in range(8):
                executor.submit(repeat_deletion)
            time.sleep(0.3)
            stop_event.set()
            cluster.signal_node(paused_index, signal.SIGSTOP)
        cluster.make_client(live_index).run("delete", run_id)
    finally:
        cluster.signal_node(paused_index, signal.SIGCONT)
    if status_codes != {409}:
        pytest.skip(f"status_codes={status_codes} include an uncertain outcome")
    assert_promise(not poll_until(is_deleted, 3), "every deletion got 409, and one was executed")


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
