# A submission that a deletion overtakes leaves a cancelled run

**Found by** a review of the code, made by a model. The simulator shows it by racing the two requests (`DataSetTest.DISABLED_SubmissionThatADeletionOvertakesLeavesNoRun`).

**Cause.** The deletion finds the reference but not yet the run, and the submission then cancels the run that it has created. The refusal asks for a new request ID.

**Open.** A deletion cannot tell a slow submission from one whose node has crashed. Refusing it for every unconfirmed reference would keep such a data set for ever.
