"""A client of command models, whose files have a closed form, and the checks of its requests."""

import hashlib
import itertools
import random
import re
import time
import uuid
from collections.abc import Iterator

from .clients import Session, send_until_answered
from .cluster_checks import Timelines
from .operations import JsonObject, Operation, Result
from .store import STORE_NAME
from .timeline import OUTCOMES, is_settled, is_successful

_SLICE_COUNT = 10
_STEPS_PER_SLICE = 3
_POLL_INTERVAL_S = 0.3
_RESTART_SIZES_BYTES = (100, 2_000_000, 20_000_000)
# It needs only the built-in commands of sh.
_SCRIPT = """#!/bin/sh
sum=0
if [ {{start_step}} != 0 ]; then read sum < previous.txt; fi
step={{start_step}}
while [ $step != {{end_step}} ]; do
  step=$((step + 1))
  sum=$((sum + {{increment}}))
  echo $sum > sum_$step.txt
done
echo $sum > restart.txt
printf %0{{size_bytes}}d $sum > padding.txt
echo "increment {{increment}} ends at step $step"
"""


def _make_job(size_bytes: int, generator: random.Random) -> JsonObject:
    model = {
        "directory": "counter",
        "command": ["sh", "run.sh"],
        "state": [{"write": "restart.txt", "read": "previous.txt"}, {"write": "padding.txt"}],
        "outputs": ["sum_*.txt"],
        "variables": {"increment": generator.randrange(1, 10**9), "size_bytes": size_bytes},
    }
    return {
        "name": uuid.uuid4().hex,
        "steps": _SLICE_COUNT * _STEPS_PER_SLICE,
        "slices": _SLICE_COUNT,
        "keep_every_slices": generator.choice((1, 3, 4)),
        "deliver_to": STORE_NAME,
        "model": model,
        "model_files": {"counter/run.sh.template": _SCRIPT},
    }


def run_command_jobs(session: Session, seed: int) -> None:
    generator = random.Random(seed)
    for size_bytes in itertools.cycle(_RESTART_SIZES_BYTES):
        if session.load_ended.is_set():
            return
        job = _make_job(size_bytes, generator)
        request = {"request_id": job["name"], "job": job}
        submission = send_until_answered(session, "command_submit", request, session.command)
        if not is_successful(submission):
            continue
        run = {"run_id": submission.response["run_id"]}
        while not session.clients_stopped.is_set():
            status = send_until_answered(session, "command_status", run)
            if not status.is_ok or (
                status.response["state"] in OUTCOMES and is_settled(status.response)
            ):
                break
            time.sleep(_POLL_INTERVAL_S)
        send_until_answered(session, "command_fetch", run, session.command)
        send_until_answered(session, "logs", run)
        if session.store:
            session.store.read_files(run)


def _compute_expected_digests(job: JsonObject) -> dict[str, str]:
    variables = job["model"]["variables"]
    texts = {}
    for step in range(1, job["steps"] + 1):
        index, total = (step - 1) // _STEPS_PER_SLICE, step * variables["increment"]
        texts[f"slice_{index:05}/outputs/sum_{step}.txt"] = f"{total}\n"
        is_kept = (index + 1) % job["keep_every_slices"] == 0 or index + 1 == job["slices"]
        if is_kept and step % _STEPS_PER_SLICE == 0:
            texts[f"slice_{index:05}/state/restart.txt"] = f"{total}\n"
            texts[f"slice_{index:05}/state/padding.txt"] = str(total).zfill(variables["size_bytes"])
    return {path: hashlib.sha256(text.encode()).hexdigest() for path, text in texts.items()}


def check_command_runs(operations: list[Operation], _runs: Timelines) -> Iterator[str]:
    """A command model's run completes, and its fetched and delivered files are right."""
    for submission in (operation for operation in operations if operation.kind == "command_submit"):
        if submission.result == Result.INDETERMINATE:
            continue
        if not is_successful(submission):
            yield f"{submission.describe()} failed: {submission.response}"
            continue
        run_id = submission.response["run_id"]
        expected_digests = _compute_expected_digests(submission.request["job"])
        reads = [each for each in operations if each.request.get("run_id") == run_id]
        for kind in ("command_fetch", "store_files"):
            results = [
                each for each in reads if each.kind == kind and each.result != Result.INDETERMINATE
            ]
            if not results or not all(map(is_successful, results)):
                responses = [each.response for each in results]
                yield f"run_id={run_id} has no {kind}, or it failed: {responses}"
            elif any(each.response["file_digests"] != expected_digests for each in results):
                yield f"run_id={run_id}: the files of its {kind} are missing or wrong"


def check_logs(operations: list[Operation], _runs: Timelines) -> Iterator[str]:
    """A log may lack lines, but has none of another run or of a later slice."""
    increments = {
        each.response["run_id"]: each.request["job"]["model"]["variables"]["increment"]
        for each in operations
        if each.kind == "command_submit" and is_successful(each)
    }
    for read in (operation for operation in operations if operation.kind == "logs"):
        if read.result not in (Result.OK, Result.INDETERMINATE):
            yield f"{read.describe()} failed: {read.response}"
        for entry in read.response.get("entries", ()):
            for increment, step in re.findall(
                r"increment (\d+) ends at step (\d+)\n", entry["text"]
            ):
                # The check of the restarts runs further launches in the task of slice 0.
                is_own_step = entry["slice_index"] in (0, (int(step) - 1) // _STEPS_PER_SLICE)
                if int(increment) != increments[read.request["run_id"]] or not is_own_step:
                    yield f"{read.describe()} has the foreign entry {entry}"
