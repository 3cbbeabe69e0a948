"""Fleets of one machine."""

import pytest
from support.compute_nodes import start_compute_nodes
from support.harness import poll_until, wait_until
from support.model_builders import SLAB_JOB, compile_slab_plugin
from support.run_records import restart_with_keys
from support.scenarios import (
    HEARTBEAT_OPTIONS,
    assert_promise,
    known_issue,
)

PLUGIN_JOB = SLAB_JOB | {"model": {"source": "slab.so"}}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "--solve-slots", 0, *HEARTBEAT_OPTIONS)


@known_issue("hang-281")
def test_crashing_runs_do_not_block_a_healthy_run_of_their_model(cluster, make_job, tmp_path):
    restart_with_keys(cluster, max_started_runs=1)
    start_compute_nodes(cluster, 1, slot_count=4)
    compile_slab_plugin(tmp_path, "if (first_step_index + step_count > 4) abort();")
    crashing_ids = [cluster.submit(make_job(**PLUGIN_JOB)) for _ in range(3)]
    run_id = cluster.submit(make_job(**PLUGIN_JOB | {"steps": 4}))

    def has_crashed():
        status = cluster.get_status(crashing_ids[0])
        return status.get("stall_cause") or status.get("error")

    wait_until(has_crashed)
    has_started = poll_until(lambda: cluster.get_status(run_id)["state"] != "queued", 15)
    assert_promise(has_started, has_crashed())
