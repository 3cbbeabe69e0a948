# Queued continuations

## Problem

A continuation could be submitted only after its predecessor had ended, so a chain needed an attached client.
A model's value range, its rounding bounds, the budgets and the choice of scheme all depend on the initial
state, which does not exist when such a job is submitted.

## Options

Only the last one was built, so the others have no measurements.

| Option | Consequence |
|---|---|
| The client waits and then submits | Nothing is acknowledged, and the chain ends with the client. |
| Complete the problem at submission, from the predecessor's declared range | The bounds are valid but wider, so the bits differ from those of a later submission. Every model would need a way to accept a range instead of a state. |
| A separate queue of submissions | It needs its own replication, cancel, delete, list and request IDs, and a handover to the run's record. |
| Create the run with a provisional problem, and replace it by one register change | The record provides durability and monotonic reads. The final problem comes from the same function and arguments as in a later submission. |

## Details

- The provisional problem uses the predecessor's initial state, so a bad key is refused at submission.
- Nodes cache a run's definition, and fail a run that has two with `duplicate_run`. A provisional definition
  therefore has the hash 0, is never cached, and a holder that still has it refuses slice reports.
- The owner of slice 0 completes the problem, because a record holder may lack the model or the memory.
- Clients compare `problem_sha256` with that of the submission's answer. They skip this for a queued run.
- The start needs a worker process, so it is in the daemon, and the simulator does not cover it.
  `tests/runs/test_queued_continuations.py` tests it on real processes.
- That test first restarted all three nodes and at once killed one permanently. The predecessor, an ordinary run,
  stalled for lack of a record majority, and the whole chain completed when the node returned. The catch-up rule
  requires this, so the node now returns in that case, and a separate case has the permanent loss.
