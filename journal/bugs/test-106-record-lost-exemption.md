# The simulator permitted `record_lost` too widely

**Found by** a review of the tests, run by a model.

**Symptom.** Any run that was unacknowledged at a seed's second removal could fail with `record_lost`, whichever nodes were removed.

**Fix.** The checker records the holders of each accepted creation. It permits the failure only if most of those were removed before the run's acknowledgement, which is [promise-107](promise-107-lost-disks-and-removed-holders.md).

**Result.** The fixed seeds pass. A sweep of removals during a creation found [promise-470](promise-470-submission-proposes-removed-holders.md).
