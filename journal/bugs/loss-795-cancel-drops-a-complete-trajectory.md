# A merge dropped a complete trajectory for that of a cancelled run

**Found by** an independent test of the fix of [loss-725](loss-725-merge-mixes-two-trajectories.md), run by a model.

**Symptom.** The restored cluster had cancelled a run after 9 slices, with other bytes from slice 7 on. The merge kept those 9, and left out the last 9 of the 16 that the original had completed.

**Cause.** The slices of the cluster whose outcome is kept came first.

**Fix.** Those of a cluster that has completed the run come first, whatever the outcome.

**Cost.** The run has all 16 slices but no bound: the first cluster has not completed it, so it fails with `nondeterministic_model`.

**Test.** `RunMergeTest.CompleteTrajectoryReplacesThatOfACancelledRun`.
