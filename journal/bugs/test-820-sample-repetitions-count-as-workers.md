# A count of model starts included the sample's repetitions

**Found by** a repeated run of the tests of models, made by a model.

**Symptom.** `test_coarse_solver_that_always_rejects_does_not_cost_a_worker_per_solve` counted 16 to 18 starts, for a limit of 15, in 7 of 8 runs on a host with idle cores.

**Cause.** The repetitions of [wrong-100](wrong-100-process-dependent-rounding.md) start as many processes as fit into 0.5 s for each of four samples. On a busy host none fits.

**Fix.** The test's model takes 0.5 s to start, so none fits on any host. Its limit, job and cluster are unchanged.
