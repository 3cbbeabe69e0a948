# Cancelled runs cost their owner turns

**Found by** an independent test of the fix of promise-173, run by a model.

**Symptom.** An owner cancelled 8 queued runs, and its ninth then started after 8 later runs of another owner.

**Cause.** A run's round is fixed at its submission.

**Failed attempt.** The queue subtracted the owner's earlier rounds whose runs were held, awaited a predecessor, or were cancelled in the queue. A restart lost the cancelled rounds, and held ones
caused [promise-610](promise-610-held-runs-give-extra-turns.md).

**Fix.** The rounds are deleted. Only a start is a turn: it gives the run's summary a number above all in the catalog, which a tombstone keeps. Among owners with equally many started runs, the one whose
latest ended run has the lowest number goes first (`OwnerTurns`). A queued run counts with at least the number at its submission, so a stream of new owners starves nobody.

**Cost.** About 14 bytes per summary, and one pass over the catalog at a node's start.

**Tests.** `test_runs_that_do_not_start_cost_their_owner_no_turns`, and `QueueTest.CancelledRunsCostTheirOwnerNoTurnsAfterARestart` with the two tests after it.
