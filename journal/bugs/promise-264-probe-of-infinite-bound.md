# A probe of an infinite bound gives the model NaN

**Found by** an independent review of the fixes of jobs and models, run by a model.

**Symptom.** A sequential continuation whose declared bound overflowed failed with "non-finite value".

**Cause.** The fix of wrong-151 perturbs by 256 times the rounding bound, without a limit.

**Fix.** That size is at most 1e-3 of the state's norm, or of 1 if the norm is smaller.

**Rejected.** Omitting only the probes of an infinite bound. A finite one of 1e300 overflows a model too.

**Cost.** With a rounding bound r above 4e-6 of the norm, a probe shows only growth beyond L + 1000 r / norm.

**Test.** `test_huge_rounding_bound_does_not_overflow_the_probe` in `tests/runs/test_disproved_bounds.py`.
