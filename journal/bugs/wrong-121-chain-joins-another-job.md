# After a merge, `fetch --chain` joins two trajectories

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A restored cluster gave a spin-up's request ID to an edited job. The merge kept that job and the original's continuation, and `fetch --chain` joined them at a bound of 0.

**Cause.** A continuation names its predecessor only by ID. A queued one would likewise have started from the other job's state.

**Fix.** The recovery checks each link between runs of different clusters, by the predecessor's problem, its submission, or the digest of the continued state. It gives a broken link an ID that no run has,
so the start, a retry and the client all treat the predecessor as unknown. For what 0.5.0 has merged, the client also compares the continued slice's digest with the initial state.

**Rejected.** The client's comparison alone. A perturbed ensemble member starts from another state by design, so the client must accept that, and a queued run has no state to compare. Keeping the other job under a
new ID would deliver it twice, and give an ensemble two members with one index.

**Limit.** In a cluster that 0.5.0 has merged, a perturbed member's wrong predecessor is not detected.

**Cost.** `--chain` was refused for a continuation of an inner slice with a modified state, until the fix of promise-244.

**Tests.** `RecoveryPlanTest.MergeKeepsOrReportsEverythingOfTwoDescendantsOfABackup`, `tests/cluster/test_restore_and_merge.py`.
