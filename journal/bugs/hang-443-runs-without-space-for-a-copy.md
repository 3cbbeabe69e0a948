# Runs that only one failure domain has space for block the queue

**Found by** an independent test of the operator's procedures, and as promise-407 by one of recorded histories, each run by a model.

**Symptom.** With one large and two nearly full nodes, runs were accepted, waited for a second copy, and kept a run that fitted queued.

**Cause.** Admission compared a run with the sum of the free space, and the queue asked only for a node that can solve it.

**Fix.** `has_copy_space` requires space for one state in two failure domains. Without it a job is refused, and an accepted run counts against no limit and does not start.

**Rejected.** Requiring half of the reserved space outside the largest domain: the reservation is an upper bound, so that would refuse runs that complete today.

**Limit.** A run of which only the first states fit is accepted, and leaves the limit once they have taken the space. A command model's state size is not known at its submission.

**Test.** `test_runs_that_fit_one_failure_domain_block_no_other_run`.
