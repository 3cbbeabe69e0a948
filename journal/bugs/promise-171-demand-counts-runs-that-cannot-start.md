# The demand counts held members and waiting continuations

**Found by** an independent test of fleets, run by a model.

**Symptom.** The demand was 256 instead of 1 after an ensemble of 300 was held, and about 205 while 300 continuations waited for a run of one slot.

**Cause.** The API kept the previous groups of the queue whenever a list had none. The groups did not tell blocked runs from others, and a held predecessor was taken for an ended one.

**Fix.** Every list that asks for groups replaces them. The queue marks the runs that no slot would advance (`is_blocked`, `blocked_count`), and the demand omits those.

**Rejected.** Omitting them from the groups: the forecast and the admission of deadlines need their work.

**Tests.** `FleetDemandTest.BlockedAndHeldRunsDoNotCount`, `tests/cluster/test_blocked_runs.py`.
