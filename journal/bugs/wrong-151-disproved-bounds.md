# A bound that was never probed, or was disproved, is certified

**Found by** an independent test of numerics, run by a model.

**Symptom.** A sequential continuation completed with a bound of 1.6e-4 and an error of 0.36. After `error_bound_contradicted`, `verify --partial` passed, `fetch --partial`
wrote the bound, and a retry took over the slices, from which a continuation completed.

**Cause.** Only a scheme with a coarse solver had probes, although an inherited error grows with L in any run. Retries and continuations had different lists of failures,
and nothing else had one.

**Fix.** `disproves_bound` is the only list. A run's status has `disproving_failure_code`, from its own failure or, until it is complete, from the run that it retries. A job also
records its ancestors that were still active when they were continued, and the API reads their outcomes with its status. Every reader uses that code: a disproved bound becomes
the largest float64, as an unknown inherited one already did. `consume_job_conditions` enables the probes if the inherited bound is positive, and `serial` runs them too.
At first they found nothing: at tolerance 0, the perturbation was below the rounding bound. A sequential run now perturbs by at least 256 times that bound.

**Rejected.** Refusing `fetch`, since the states are still of use. Refusing the retry, since a faulty machine can cause the failure. Reading the whole chain for each status,
which would cost a request per run; the list of unfinished ancestors is empty for any chain of complete runs.

**Cost.** Such a sequential continuation has up to 6 probes and another `problem_sha256`. The status of a run that was continued from an active one needs that run's record too.
Once the failed ancestor is deleted, its failure is forgotten, and a result that such a descendant has delivered is not rewritten.

**Test.** `tests/runs/test_disproved_bounds.py` and `RunDeliveryTest.FailureWithdrawsTheBoundsThatItDisproves`.
