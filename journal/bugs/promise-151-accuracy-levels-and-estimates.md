# `model check` omits accuracy levels, and a rejected estimate refuses the job

**Found by** an independent test of numerics, run by a model.

**Symptom.** A level that always gave NaN passed the check, and failed the run. If `estimate_coarse` returned `PARAREAL_REJECTED`, no run was created, even at tolerance 0.

**Cause.** The check counted only `coarse_solver_count` solvers. The choice of the method returned every error of an estimate.

**Fix.** The check solves each level twice too, and accepts a declared rejection. A rejected estimate counts as the cost of a fine solve, with a defect far above the tolerance, so the usual rules choose another solver or the sequential method.

**Cost.** Six coarse solves per level in `model check`. No job that was accepted has another digest.

**Test.** `tests/models/test_coarse_estimates.py`.
