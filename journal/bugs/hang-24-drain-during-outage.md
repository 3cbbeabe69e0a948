# A drain during an outage left records without a majority

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With one of three holders down, another was drained. Runs stayed unavailable even after `cluster resume`.

**Cause.** A drain counted as a forced change, and replaced a live holder. The new holder needed both others to catch up. The check of
unforced changes also counted holders that had died since their last reply.

**Fix.** A change needs holders that have answered within 5 s: a majority of the new group or, if it is forced, all the surviving
holders that stay. The new holder can then catch up.

**Cost.** Such a drain waits until the dead holder returns or is removed.

**Test.** `RecordQuorumTest.DrainWhileAHolderIsDownLeavesTheRunAvailable`.
