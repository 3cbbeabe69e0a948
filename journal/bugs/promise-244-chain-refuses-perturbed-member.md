# `fetch --chain` refused a perturbed member of an inner slice

**Found by** an independent review of the fixes of recovery, run by a model.

**Symptom.** A run submitted with `--member` that continues an inner slice could not be joined, also in a cluster that was never recovered.

**Cause.** The fix of wrong-121 compares the continued state with the saved one. Such a job stores no evidence of its perturbation.

**Fix.** A differing state of an inner slice is accepted if the predecessor was submitted before the continuation. A job that a restored cluster has given the predecessor's ID is newer, and is still refused. Merges of this release check the link themselves.

**Rejected.** A new field of the job, since the runs that 0.5.0 has stored lack it.

**Limit.** In a cluster that 0.5.0 has merged, an inner slice's wrong predecessor is not detected if it is older than the continuation, as when the original went on accepting runs after the restore.

**Tests.** `test_chain_joins_a_perturbed_state_and_no_other_one`. Its refused case was a modified state of the true predecessor, which is this bug; it is now a later job with the predecessor's ID.
