"""Each case returns its figures."""

import contextlib
import json
import os
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from execution_benchmark.link_proxies import LINK_DEFECTS, LinkProxies, make_link_rates
from execution_benchmark.testbed import DRIVER_NICE_LEVEL, MEMBER_NICE_LEVEL, Testbed

Figures = dict[str, float]


@dataclass(frozen=True)
class Case:
    measure: Callable[[Testbed], Figures]
    node_count: int
    slot_count: int = 1  # Of each node.


def measure_costly_corner(testbed: Testbed) -> Figures:
    run_id = testbed.submit_job(640, 32, {"step_us": 500_000, "corner_share": 0.5})
    return {"speed_up": 320 / testbed.measure_duration_s(run_id)}


def measure_night(testbed: Testbed, space_ratio: int, time_ratio: int) -> Figures:
    model = {"step_us": 500_000, "space_ratio": space_ratio, "time_ratio": time_ratio}
    periods = (1280, 640, 320, 256)
    run_ids = [testbed.submit_job(1280, 64, model | {"period_steps": steps}) for steps in periods]
    return {"duration_s": max(map(testbed.measure_duration_s, run_ids)), "floor_s": 4 * 640 / 32}


def measure_costly_slices(testbed: Testbed) -> Figures:
    run_id = testbed.submit_job(300, 30, {"step_us": 100_000, "late_step": 270, "late_factor": 66})
    return {"duration_s": testbed.measure_duration_s(run_id), "floor_s": (27 + 3 * 66) / 3}


def measure_urgent_unsplit_run(testbed: Testbed) -> Figures:
    submit = partial(
        testbed.submit_job, 40, 4, {"step_us": 50_000}, priority="urgent", splitting=False
    )
    idle_s = testbed.measure_duration_s(submit())
    testbed.wait_for_slices(testbed.submit_job(4000, 100, {"step_us": 900_000}, priority="low"), 1)
    return {"duration_s": testbed.measure_duration_s(submit()), "idle_s": idle_s}


def measure_slow_creation(testbed: Testbed) -> Figures:
    submit = partial(testbed.submit_job, 600, 30, {"step_us": 400_000}, priority="urgent")
    idle_s = testbed.measure_duration_s(submit())
    run_id = submit()
    testbed.submit_job(40, 4, {"create_s": 9}, priority="low")
    return {"duration_s": testbed.measure_duration_s(run_id), "idle_s": idle_s}


def measure_returned_slot(testbed: Testbed) -> Figures:
    gang_run_id = testbed.submit_job(4000, 200, {"step_us": 400_000})
    testbed.wait_for_slices(gang_run_id, 2)
    run_id = testbed.submit_job(200, 4, {"step_us": 50_000}, priority="urgent", splitting=False)
    sizes = []
    while testbed.wait_until(run_id, bool)["state"] == "running":
        sizes.append(testbed.wait_until(gang_run_id, bool)["gang_size"])
    start_time_s = time.monotonic()
    testbed.wait_until(gang_run_id, lambda run: run["gang_size"] == 8)
    return {"min_gang_size": min(sizes), "regrowth_s": time.monotonic() - start_time_s}


def list_stopped_pids(testbed: Testbed, target: str) -> list[int]:
    leader_pid = next(pid for pid in testbed.node_pids if testbed.is_leader(pid))
    other_pid = next(pid for pid in testbed.node_pids if pid != leader_pid)
    member_pids = testbed.list_workers(other_pid, MEMBER_NICE_LEVEL)
    pids_by_target: dict[str, list[int]] = {
        "nothing": [],
        "member": member_pids[:1],
        "members": member_pids,
        "driver": testbed.list_workers(leader_pid, DRIVER_NICE_LEVEL),
        "leader": [leader_pid],
        "node": [other_pid],
    }
    return pids_by_target[target]


def measure_stopped_process(testbed: Testbed, target: str, slice_count: int) -> Figures:
    """The cluster has spare slots, so that only the interruption counts. A slice takes 2 s."""
    run_id = testbed.submit_job(240, 12, {"step_us": 1_200_000}, max_gang_size=12)
    testbed.wait_until(run_id, lambda _: any(map(testbed.is_leader, testbed.node_pids)))
    testbed.wait_for_slices(run_id, slice_count)
    testbed.node_pids.sort(key=lambda pid: -len(testbed.list_workers(pid, MEMBER_NICE_LEVEL)))
    for pid in list_stopped_pids(testbed, target):
        os.kill(pid, signal.SIGSTOP)
    return {"duration_s": testbed.measure_duration_s(run_id)}


def measure_hung_node(testbed: Testbed, fault: str, step_index: int, is_split: bool) -> Figures:
    """A slice takes 2 s. The first solve that reaches `step_index` never ends."""
    (testbed.directory / "once").touch()
    model = {
        "step_us": 400_000 if is_split else 100_000,
        "fault": fault,
        "fault_step": step_index,
        "fault_directory": str(testbed.directory),
    }
    run_id = testbed.submit_job(240, 12, model, splitting=is_split)
    return {"duration_s": testbed.measure_duration_s(run_id), "floor_s": 24}


def measure_link_defect(testbed: Testbed, defect: str, is_leader: bool) -> Figures:
    """A slice takes 1 s on all nodes. The defect "killed" is the baseline."""
    node_count = len(testbed.node_pids)
    testbed.stop_nodes()
    with contextlib.closing(LinkProxies(testbed.directory, node_count)) as proxies:
        testbed.restart_stopped_nodes()
        proxies.node_pids = testbed.node_pids
        run_id = testbed.submit_job(600, 60, {"step_us": 800_000})
        testbed.wait_for_slices(run_id, 4)
        index = [testbed.is_leader(pid) for pid in testbed.node_pids].index(is_leader)
        if defect == "killed":
            os.kill(testbed.node_pids[index], signal.SIGKILL)
        else:
            proxies.rates_bytes_s.update(make_link_rates(defect, index, node_count))
        testbed.wait_until(run_id, lambda run: run["state"] != "running")
        proxies.rates_bytes_s.clear()
        return {"duration_s": testbed.measure_duration_s(run_id)}


def measure_outage(testbed: Testbed, signal_number: int) -> Figures:
    """Three quarters of the nodes stop for 30 s, with two runs complete and two in progress."""
    # The runs' slices differ in length, so that they share few states.
    for is_split in (False, True):
        testbed.measure_duration_s(
            testbed.submit_job(528 + 96 * is_split, 48, {}, splitting=is_split)
        )
    run_ids = [
        testbed.submit_job(480, 48, {"step_us": 50_000}, splitting=False),
        testbed.submit_job(816, 48, {"step_us": 300_000}),
    ]
    for run_id in run_ids:
        testbed.wait_for_slices(run_id, 16)
    saved_counts = {run["run_id"]: run["accepted_count"] for run in testbed.client.list_runs()}
    outage_start_us = 1e6 * time.time()
    stopped_pids = testbed.node_pids[len(testbed.node_pids) // 4 :]
    for pid in stopped_pids:
        os.kill(pid, signal_number)
    time.sleep(30)
    if signal_number == signal.SIGSTOP:
        for pid in stopped_pids:
            os.kill(pid, signal.SIGCONT)
    testbed.restart_stopped_nodes()
    duration_s = max(map(testbed.measure_duration_s, run_ids))
    for run_id in saved_counts:
        testbed.wait_until(run_id, lambda run: run["degraded_slice_count"] == 0)
    trace_path = testbed.directory / "trace.json"
    testbed.client.call("trace", "--output", trace_path)
    recomputed_slices = {
        (event["args"]["run_id"], event["args"]["slice_index"])
        for event in json.loads(trace_path.read_text())["traceEvents"]
        if event["ph"] == "X"
        and event["ts"] > outage_start_us
        and event["args"]["slice_index"] < saved_counts[event["args"]["run_id"]]
    }
    return {
        "duration_s": duration_s,
        "saved_slices": sum(saved_counts.values()),
        "recomputed_slices": len(recomputed_slices),
    }


CASES = {
    "costly-corner": Case(measure_costly_corner, 8),
    "uniform-night": Case(partial(measure_night, space_ratio=1, time_ratio=1), 32),
    "varying-night": Case(partial(measure_night, space_ratio=4, time_ratio=10), 32),
    "costly-slices": Case(measure_costly_slices, 3),
    "urgent-unsplit": Case(measure_urgent_unsplit_run, 4),
    "slow-creation": Case(measure_slow_creation, 6),
    "returned-slot": Case(measure_returned_slot, 2, 4),
    **{
        f"stop-{target}-{timing}": Case(
            partial(measure_stopped_process, target=target, slice_count=slice_count), 4, 4
        )
        for target in ("nothing", "member", "members", "driver", "leader", "node")
        for timing, slice_count in (("untimed", 0), ("timed", 3))
    },
    **{
        f"{fault}-{'split' if is_split else 'unsplit'}-{timing}": Case(
            partial(measure_hung_node, fault=fault, step_index=step_index, is_split=is_split), 4
        )
        for is_split in (False, True)
        for fault, timing, step_index in (("block", "untimed", 10), ("loop", "timed", 110))
    },
    **{
        f"{role}-{defect}": Case(
            partial(measure_link_defect, defect=defect, is_leader=role == "leader"), 8
        )
        for role in ("leader", "member")
        for defect in ("killed", *LINK_DEFECTS)
    },
    "outage-paused": Case(partial(measure_outage, signal_number=signal.SIGSTOP), 12),
    "outage-restarted": Case(partial(measure_outage, signal_number=signal.SIGKILL), 12),
}
