# A complete run's lost checkpoint blocked removals

**Found by** an independent test of the fix of [hang-102](hang-102-start-state-is-replayed-from-slice-0.md), run by a model. It was never released.

**Symptom.** With both copies of one blob of a permanent checkpoint lost and no compute node, a removal was refused, although the run verified. With a compute node, it waited for a replay.

**Cause.** Repairs and removals treat a checkpoint's blobs like results.

**Fix.** That change was reverted, so a complete run has no such blobs.

**Test.** `LongRunResumeTest.CheckpointsExpireDuringTheRunOrAtItsEnd`.
