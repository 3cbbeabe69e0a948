# A sampled run with a carried file takes three times its forecast

**Found by** an independent review of the comparison of every restart, run by a model. It is a regression of wrong-603's fix, which stays because that was a wrong answer.

**Symptom.** With `check_every_restart = false` and a grid file that only the first launch writes, `plan` gave 17 s for a run of 52 s. Idle nodes hedged its tasks.

**Cause.** Carried files make the run compare every restart, but only its launches show that it has any. The problem predicts a work ratio of 1, to which the scheduler scales each measured time.

**Attempt that failed.** The problem predicted 4 if a wildcard of `model.state` can match an earlier launch's file (`can_carry_files`). On three nodes, with 16 slices and `restart_*`:

| The model | Forecast | Duration |
|---|---|---|
| Keeps a grid file | 56 s | 51 s |
| Rewrites all files | 56 s | 15 s |

So the error only moved to the more common model, such as one with `RESTART/*` or the MITgcm recipe. The two jobs have equal keys, and their first slices carry nothing. They can differ first in any later slice, so no forecast before the run is right for both.

**Rejected.** Not comparing, which would make both take the predicted work: a model that opens an old file would complete with a wrong result. Always comparing: the key would have no effect for `RESTART/*`.

**Not tried.** Correcting `status` and the hedging during the run. The scheduler would have to read the evidence, and replace the time that it has measured in the first slices.

Without the key, such a job does the same work and is predicted rightly.

**Test.** The expected failure is in `tests/known_issues/test_restart_check_costs.py`.
