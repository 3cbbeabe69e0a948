# An interrupted removal took effect after an acknowledged resume

**Found by** an independent test of drains and removals, run by a model.

**Symptom.** With 15,000 stored runs, `cluster remove` was interrupted after 2 s, and `cluster resume` succeeded. The node was removed 10 to 15 s later.

**Cause.** `ModeChange` continues without its client, and ignored mode changes during `check_last_copies`.

**Fix.** A removal records the mode versions after its first round, and reads them from a majority again after the check. A changed version gives 409,
which the command does not retry. The lease's round cannot do that read, since it exchanges no members.

**Cost.** The removal of a running node takes one more round.

**Limits.** A resume that precedes the end of the first round, or follows the start of the second, is ordered before the removal. A command that is still
running repeats its request after a 503, and that is a new removal.

**Test.** `RemovalTest.ModeChangeDuringTheCheckCancelsTheRemoval`.
