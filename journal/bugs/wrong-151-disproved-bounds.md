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

**Tests.** `test_deleted_failure_withdraws_the_bounds_of_an_ensemble_and_its_delivery` and `PredecessorReaderTest`.

**Deleted retries and sources.** A deleted retry with its own request ID was forgotten at a restart, and a continuation did not see the retry of a deleted predecessor.
The tombstone of an incomplete retry now names its source. The answer for a deleted run has the disproving failure of any retry that shares its slices.
`RetryIndexTest.TombstonesKeepTheDisproofOfARetry` and the end of `test_failed_retry_withdraws_the_bounds_of_its_source` show it.

## What remains

| Form | Why |
|---|---|
| A file was fetched before the failure | No node knows it. Withholding bounds until no failure can follow would withhold them forever: a cancelled ancestor can be retried, and fail, at any time. |
| 0.5.0 deleted the failed run | Its tombstone has no code. Counting every such tombstone as a disproof would withdraw the valid bounds of each chain whose start has expired. |
| The continuation was delivered, and has expired or been deleted | Its tombstone names neither its ancestors nor its data set. Keeping them needs a new stored format, and keeping the run a new rule of deletion. |
| The continuation was delivered, and is still stored | See the attempt below. |

**Attempt: reopen the delivery.** The acting holder called `reopen_delivery` when its catalog showed the disproof of a listed ancestor, and remembered that in memory, since the register has no field for it.
On three nodes with a directory store, that made the known issue's test pass, but:

- A run with `keep_every_slices = 5` kept its bound of 1e-4, and stayed `retrying`, so it would never expire. A delivery reads every state, and the first confirmation had let the run release them.
- A data set that its user had removed was written again, and once more after a restart, at which every such run was delivered anew.
- Nothing happened for 25 s, until a request loaded the ended run's record.

It was not kept. A writer that replaces only the bounds in the store would avoid the first two, and was not built. It could narrow this form, but not end it without a new stored format: while the store is unreachable,
only `awaits_delivery` keeps the run from expiring, and without a stored mark of a finished rewrite, no holder can tell whether to set that again.

**Test.** `test_later_failure_withdraws_the_bound_of_a_delivered_continuation`, which is expected to fail.
