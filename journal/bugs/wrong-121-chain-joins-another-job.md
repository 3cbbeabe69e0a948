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

## What remains

A continuation with a changed initial state stores nothing of its predecessor but the ID, and a tombstone of release 0.5.0 names no submission. Its bytes are therefore the same
whichever of two jobs it continued, and only the order of the submissions is left. That decides nothing if the original accepted runs after the restore, or once 0.5.0 has merged the two.

| Rejected | Because |
|---|---|
| Unlinking whenever the evidence is missing | That breaks the true chains of every plain restore (promise-242). |
| Refusing `--chain` for any predecessor that is newer than its continuation | An equal job that was submitted again after a restore is newer too, as is any run of a node with a fast clock. |

`test_merge_links_no_changed_state_to_another_job` is expected to fail.
