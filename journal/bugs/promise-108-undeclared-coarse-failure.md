# An undeclared failure of a coarse solver fails the run

**Found by** a review of the guarantees, made by a model.

**Symptom.** A coarse solver that crashes or gives NaN fails its run with `worker_failure`, although the fine solver alone would complete it.

**Cause.** [By design](../model-host.md), only a declared rejection is a value. Any other failure may be a machine's, so it is repeated elsewhere and never affects the result.

**Not fixed.** Counting the failure as a rejection once all attempts have failed would let a fault that all nodes share, such as a full disk, select other iterates, and so other bits under the same `problem_sha256`.
A replay after that fault would then fail as `nondeterministic_model`. The service cannot tell the two causes apart, so it gives the explicit error, which names `PARAREAL_REJECTED`.

**Test.** `test_coarse_solver_that_gives_nan_costs_only_time`, which is expected to fail.
