# Held runs give their owner extra turns

**Found by** an independent test of the fixes, run by a model.

**Symptom.** An owner held six queued runs and submitted six more. Those started before the runs of a second owner.

**Cause.** New runs reused the rounds of the held ones, and the queue subtracted those again.

**Fix.** That of [promise-591](promise-591-cancelled-runs-cost-turns.md): only a start is a turn.

**Test.** `test_held_runs_give_their_owner_no_further_turns`.
