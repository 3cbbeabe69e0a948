# A continuation dropped `slots_per_solve`

**Found by** an independent test of the clients, run by a model. The continuation of a run with two OpenMP threads used one.
With a chaotic model it was 0.92 from one run, with `error_bound = 0`.

**Cause.** The count may affect the fine solver's bits, but it was not among the inherited keys.

**Fix.** A continuation inherits it from the run, or from the attribute of a state file.

**Cost.** A stored problem does not say whether the job or the model chose the count. A continuation whose `[model]` keys make
the model choose another one is therefore refused until it sets `slots_per_solve`. A continuation that was stored with the
dropped count is another job than its file now gives, so its request ID is refused.

**Test.** `test_slots_per_solve_is_inherited` in `tests/runs/test_continuation_checks.py`.
