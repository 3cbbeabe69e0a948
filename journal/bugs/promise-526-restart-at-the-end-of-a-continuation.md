# A continuation was refused for a restart at its end

**Found by** an independent review of the fix of wrong-350, run by a model. It was never released.

**Symptom.** A continuation by 3 steps, of a model that restarts exactly at even steps and needs a carried file, was refused.

**Cause.** The check of wrong-351 ran a further slice after the end.

**Fix.** That of wrong-520, which makes no further restart.

**Cost.** None.

**Test.** `test_continuation_may_end_where_the_model_cannot_restart`.
