# Cancelled runs cost their owner turns

**Found by** an independent test of the fix of promise-173, run by a model.

**Symptom.** An owner cancelled 8 queued runs, and its ninth then started after 8 later runs of another owner.

**Cause.** A run's round is fixed at its submission.

**Fix.** The queue subtracts the owner's earlier rounds whose runs are held, await a predecessor, or were cancelled in the queue.

**Limit.** A node keeps the cancelled rounds in memory. After its restart it may prefer another run than the others do, and both then start.

**Test.** `test_runs_that_do_not_start_cost_their_owner_no_turns`.
