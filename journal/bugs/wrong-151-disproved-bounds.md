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

**Test.** `tests/runs/test_disproved_bounds.py` and `RunDeliveryTest.FailureWithdrawsTheBoundsThatItDisproves`.

## Further forms

| Form | Fix |
|---|---|
| The failed ancestor was deleted | Its tombstone, which is permanent, keeps the code. Counting every deleted ancestor as failed would have withdrawn valid bounds at each expiry. |
| 0.5.0 listed no ancestors | The status of a job without `lists_ancestors` names its predecessor and, until it is complete, its retry source. `AncestorReader` follows these links, and remembers complete runs, so a list reads each run once. |
| An ensemble's status, and delivery | See [wrong-421](wrong-421-ensemble-status-keeps-disproved-bounds.md) and [wrong-422](wrong-422-delivery-keeps-disproved-bounds.md). |

**Cost.** The status of a continuation of 0.5.0 needs the records of its chain, once per node for those that are complete.

**What remains.** A file that was fetched, or a delivery that was confirmed, before the failure keeps its bound. No service can change the first. For the second, withholding the confirmation
until all ancestors have ended would make a branch of a held spin-up wait forever, and a record does not know its descendants, which may have expired. A failed run that 0.5.0 has deleted left no code.

**Tests.** `test_deleted_failure_withdraws_the_bounds_of_an_ensemble_and_its_delivery` and `PredecessorReaderTest`.

**A second look at that argument.** It holds for a fetched file, for a continuation that has expired, and for what 0.5.0 deleted. It is no proof for a confirmed delivery whose run is still stored:
its holder could keep reading the unfinished ancestors, and rewrite the store's metadata. That needs a delivery state after "confirmed", and a rule for a store that the user has since moved or changed. It has not been attempted.

**Deleted retries and sources.** A deleted retry with its own request ID was forgotten at a restart, and a continuation did not see the retry of a deleted predecessor.
The tombstone of an incomplete retry now names its source. The answer for a deleted run has the disproving failure of any retry that shares its slices.
`RetryIndexTest.TombstonesKeepTheDisproofOfARetry` and the end of `test_failed_retry_withdraws_the_bounds_of_its_source` show it.
