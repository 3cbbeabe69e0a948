# After a recovery, a run replays the slice logs of another job

**Found by** an independent test of earlier leads, run by a model.

**Symptom.** A queued continuation had the request ID of one that was computing in another descendant of the same backup. After the merge, it completed with that job's slices at a bound of 0, and `verify` passed.

**Cause.** A slice log does not name its job. The recovery erased logs only if it saw two different definition hashes, and a provisional definition has none.

**Fix.** A recovery erases all slice logs. A provisional definition is compared by its submission time, so the other job is reported too.

**Rejected.** A definition hash in each log. The logs of earlier releases would still have had to be erased.

**Cost.** The solves of unsaved slices are repeated after a recovery.

**Test.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`.
