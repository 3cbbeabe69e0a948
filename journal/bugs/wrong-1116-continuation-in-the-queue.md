# A continuation in the queue at the upgrade lacked a file

**Found by** an independent review of the fixes of command models, run by a model. It is a form of wrong-430.

**Symptom.** The continuation of a complete run of 0.5.0 waited behind other runs at the upgrade, and then completed with 12 instead of 1012.

**Cause.** Only a continuation that waited for its predecessor was checked at its start.

**Fix.** A node fails the first slice's task of a problem of 0.5.0 that starts from a state which may lack files. That is an error and not the task's value, so it cannot contradict a result that 0.5.0 has logged.
The recomputation of a saved slice, and `verify`, are exempt.

**Cost.** Such a job of a right model must be submitted again with `unverified = true`. The task cannot tell a `new_chain`, which fails too.

**Test.** `CommandSolverTest.DoesNotStartAStoredContinuationThatMayLackRestartFiles`.
