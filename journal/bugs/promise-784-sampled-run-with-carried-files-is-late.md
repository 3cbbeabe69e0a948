# A sampled run with a carried file takes three times its forecast

**Found by** an independent review of the comparison of every restart, run by a model. It is a regression of wrong-603's fix, which stays because that was a wrong answer.

**Symptom.** With `check_every_restart = false` and a grid file that only the first launch writes, `plan` gave 17 s for a run of 52 s. Idle nodes hedged its tasks.

**Cause.** Carried files make the run compare every restart, but only its launches show that it has any. The problem predicts a work ratio of 1, to which the scheduler scales each measured time.

**Open.** No fix has been tried. Predicting 4 for every wildcard would be as wrong for the MITgcm recipe, which carries nothing. Without the key, such a job does the same work and is predicted rightly.

**Test.** The expected failure is in `tests/known_issues/test_restart_check_costs.py`.
