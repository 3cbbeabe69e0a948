# Many perturbed members that start at once fail

**Found by** an independent test of histories, run by a model.

**Symptom.** Of 400 members on one compute node, at least 25 failed with "256 jobs are waiting for validation on this node; retry later".

**Cause.** Perturbations bypassed the starter's queue, and the error of the full queue had the code of a job that exceeds the node's memory.

**Fix.** A node validates at most 64 starts at a time; the record's holders repeat the others. A full queue is `kUnavailable`.

**Cost.** None measured: only two validations run at once.

**Test.** `SlowStartTest.ManyPerturbedStartsStayBelowTheLimitOfValidations`.
