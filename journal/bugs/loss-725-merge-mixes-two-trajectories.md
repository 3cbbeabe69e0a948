# A merge mixed the certificates of two trajectories

**Found by** an independent test of the core, run by a model.

**Symptom.** The original and the restored cluster solved one slice of a model to different bytes. Their merge failed the original's complete run with `record_lost` after 9 of 16 slices, without a finding.

**Cause.** The merge took the first certificate of each index, and so broke the chain.

**Fix.** The cluster whose outcome is kept supplies its slices first. Another adds its own only up to the first that differs from one of those or does not fit their chain. A contradiction
counts as `nondeterministic_model`, under the rule of [wrong-723](wrong-723-merge-forgets-a-disproof.md).

**Cost.** The other trajectory's later slices are left out, with a finding.

**Tests.** `RunMergeTest.CompleteTrajectoryIsNotMixedWithAnother` and `TwoUnfinishedTrajectoriesFailTheRun`. The certificates of `RecoveryPlanTest` now name their predecessors' outputs, as real ones do.

The first fix still dropped a complete trajectory after a cancel: [loss-795](loss-795-cancel-drops-a-complete-trajectory.md).
