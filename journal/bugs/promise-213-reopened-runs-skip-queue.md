# The runs that a recovery reopens all start at once

**Found by** an independent test of recovery and merges, run by a model.

**Symptom.** Six runs had failed with `record_lost`, five of them in the queue. After `cluster recover --merge`, all ran, although `max_started_runs` was 1.

**Cause.** An outcome clears `awaits_start`, and the recovery only reset the state.

**Fix.** A reopened run awaits the queue: for its start if it has no saved slice, and otherwise as after a hold.

**Test.** `test_reopened_runs_return_to_the_queue`.
