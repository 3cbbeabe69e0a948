"""Each case returns its figures."""

import os
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from execution_benchmark.testbed import COORDINATOR_NICE_LEVEL, MEMBER_NICE_LEVEL, Testbed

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
        "coordinator": testbed.list_workers(leader_pid, COORDINATOR_NICE_LEVEL),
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
        for target in ("nothing", "member", "members", "coordinator", "leader", "node")
        for timing, slice_count in (("untimed", 0), ("timed", 3))
    },
    **{
        f"{fault}-{'split' if is_split else 'unsplit'}-{timing}": Case(
            partial(measure_hung_node, fault=fault, step_index=step_index, is_split=is_split), 4
        )
        for is_split in (False, True)
        for fault, timing, step_index in (("block", "untimed", 10), ("loop", "timed", 110))
    },
}
