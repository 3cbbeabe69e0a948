# A slow transfer of its bundle fails a queued continuation

**Found by** an independent test of histories, run by a model.

**Symptom.** New compute nodes received a bundle of 64 MiB at 20 Mbit/s, and the run failed with `invalid_continuation`: "was not uploaded to this node".

**Cause.** A validation gathers blobs for ten heartbeat intervals, and reports a missing one as an invalid job, which is right only for a submission.

**Fix.** A missing blob is never a refusal at the start of a stored run. The next attempts fetch the bundle's blobs as they do the inputs, for as long as the transfers advance. After that, the node declines the start as its own fault.

**Cost.** None for a start that finds its bundle in time.

**Test.** `BundledStartTest.MissingPackIsFetchedInsteadOfRefusingTheJob`.
