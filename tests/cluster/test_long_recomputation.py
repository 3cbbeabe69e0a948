"""Clients that fail over while a lost output is recomputed."""

import concurrent.futures

import parareal
from support.faults import find_copies, get_blob_path
from support.model_builders import SLAB_JOB, compile_slab_plugin

HEARTBEAT_INTERVAL_MS = 150
SOLVE_TIME_MS = 211 * HEARTBEAT_INTERVAL_MS
NODE_COUNT = 5


def test_all_clients_share_a_solve_that_is_never_cancelled(
    start_cluster, model_directory, model_environment, tmp_path
):
    trace_path = tmp_path / "solves"
    fine_body = f"""
      FILE* trace = access("{trace_path}", F_OK) == 0 ? fopen("{trace_path}", "a") : NULL;
      if (trace && first_step_index == 6) {{
        fprintf(trace, "start %d\\n", getpid());
        fflush(trace);
        for (int index = 0; index < 50; ++index) usleep({SOLVE_TIME_MS} * 20);
        fprintf(trace, "end %d\\n", getpid());
      }}
      if (trace) fclose(trace);
      state[0] += step_count;"""
    compile_slab_plugin(model_directory, fine_body)
    cluster = start_cluster(
        NODE_COUNT, "--heartbeat-interval-ms", HEARTBEAT_INTERVAL_MS, environment=model_environment
    )
    run_id = cluster.submit_by_http(SLAB_JOB)
    cluster.run("wait", run_id)
    digest = cluster.list_slices(run_id)[-1]["sha256"]
    cluster.stop_nodes()
    for index in find_copies(cluster, digest):
        get_blob_path(cluster, index, digest).unlink()
    trace_path.touch()
    cluster.start_nodes()

    continuation_keys = {"first_step": 8, "predecessor_run_id": run_id, "awaits_predecessor": True}
    continuation_id = cluster.submit_by_http(SLAB_JOB | continuation_keys)
    run = parareal.Client(cluster.config_path).get_run(run_id)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        fetch = executor.submit(cluster.run, "fetch", run_id, "--raw", tmp_path / "raw")
        *_, last_slice = run.iterate_slices()
        assert run.read_state(last_slice).tolist() == [8, 0]
        fetch.result()
    cluster.run("wait", continuation_id)
    events = trace_path.read_text().splitlines()
    assert events[0].replace("start", "end") in events
    # A solver that is wrongly suspected on a busy host gets a substitute.
    assert sum(event.startswith("start") for event in events) <= 2
