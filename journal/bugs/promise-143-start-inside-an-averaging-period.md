# No command job could start inside an averaging period

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** With `first_step = 1`, as in `lab_sea`, a job without `step_multiple` was told to set it, and one with it was refused for its start.

**Cause.** Every start after step 0 was taken for a continuation's restart.

**Fix.** A run from the files of its directory may start at any step. Its later slices start at multiples of `step_multiple`, and only those count as restarts. A continuation is checked as before.

**Cost.** The first mean of such a run covers the steps from its start, as in one launch.

**Test.** `tests/models/test_own_restart_files.py`, `StepMultipleTest`.
