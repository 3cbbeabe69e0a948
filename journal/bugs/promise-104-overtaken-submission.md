# A submission that a deletion overtakes leaves a cancelled run

**Found by** a review of the code, made by a model. The simulator shows it by racing the two requests (`DataSetTest.DISABLED_SubmissionThatADeletionOvertakesLeavesNoRun`).

**Cause.** The deletion finds the reference but not yet the run, and the submission then cancels the run that it has created. The refusal asks for a new request ID.

**Fixed without faults.** A deletion that finds an unconfirmed reference without a run waits for two heartbeat intervals, and looks again.
In `DataSetTest.DeletionWaitsForTheCreationOfAReferencedRun`, 6 of 21 offsets between the two requests left a run before, and none does now.

**Cost.** The deletion of a data set that a refused submission has named takes 2 s longer.

**Open.** With lost messages and a crash, 1 of the disabled test's first 60 seeds still leaves the run. No delay suffices: a deletion cannot tell a slow submission from one whose node has crashed.
Refusing it for every unconfirmed reference would keep such a data set for ever, and deleting the run would use up the request ID too.
A complete fix would have the deletion take a higher ballot of the run's register, and every proposal store its reference between its two phases. That change to the creation of all records was not attempted.

## What a fix needs

1. A deletion that finds an unconfirmed reference without a run prepares a higher ballot on a creation's quorum of that run's register. If that reveals an accepted creation, the reference is not stale.
2. A submission that is overtaken by that ballot adds its reference again before it proposes with a new one. The data set's count of added references then refuses the deletion, or the tombstone refuses the submission before it has a run.

So the creation of a record needs a step between its two phases, and a deletion needs the quorum of each such run. Both change the protocol of all creations, and the second makes more deletions fail during an outage.
