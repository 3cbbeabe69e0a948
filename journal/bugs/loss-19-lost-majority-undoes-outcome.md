# The survivor of a lost majority undid an outcome

**Found** in the documents, and shown on real nodes by an independent test, run by a model.

**Symptom.** Two of three holders cancelled a run and returned with empty disks. The run was `running` again, with no error.

**Cause.** The survivors of a retired majority formed the quorum, although they can lack any decision.

**Fix.** If more than half of an active run's holders are retired, its only possible change is to fail with `record_lost`, and no
read reports it as running. Its known slices stay. At exactly half the survivors intersect every majority, so the run goes on.
Ended runs keep their outcome.

**Cost.** Such a run used to complete after `cluster remove`, and must now be submitted again.

**Tests.** `RecordQuorumTest.RunThatLostMostOfItsDisksFailsInsteadOfUndoingItsOutcome` and `LostMajorityTest`.
`RecordAvailabilityTest.ComputationFinishesWithoutAMajorityAndTheErrorGivesTheCommand` now loses 4 of 8 nodes instead of 5,
and `RemovalOfMostHoldersFailsTheRunAndKeepsItsSavedSlices` loses 5.
