# Permanent checkpoints exceeded `kept_bytes`

**Found by** an independent test of the fix of [hang-102](hang-102-start-state-is-replayed-from-slice-0.md), run by a model. It was never released.

**Symptom.** Complete `secant` runs of 49 slices kept 1.6 to 2.3 times their former space, and up to 49% more than `plan` had given.

**Cause.** They kept every 16th checkpoint. The estimate probably failed because that method's maps do not scale with the state; that was not confirmed.

**Fix.** That change was reverted.

**Test.** `LongRunResumeTest.CheckpointsExpireDuringTheRunOrAtItsEnd`.
