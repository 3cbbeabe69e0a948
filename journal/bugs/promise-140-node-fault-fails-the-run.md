# One node's fault failed a command model's run at once

**Found by** an independent test of command models, run by a model.

**Symptom.** A flipped bit in the header of one copy of a state, or a node at its process limit, gave `model_failure` without another attempt.

**Cause.** Both had the error code of a refused job, which becomes the task's value.

**Fix.** A malformed archive is reported only once its blob has been verified. A launch whose sandbox cannot start has exhausted a resource of its node, and so moves.

**Cost.** A malformed archive is read twice.

**Test.** `ArchiveTest.DamagedHeaderIsAFaultOfTheCopy`, `test_node_that_cannot_start_a_sandbox_does_not_fail_the_run`.
