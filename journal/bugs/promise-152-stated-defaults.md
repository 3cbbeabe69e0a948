# Stating a default gives another job

**Found by** an independent test of job keys, run by a model.

**Symptom.** `keep_every_slices = 1` or `create_timeout_s = 600` made a resubmission another job, `slots_per_solve = 1` or a `read` equal to its `write` changed `problem_sha256`, and `method = "Windowed"` was refused.

**Cause.** An omitted key is stored as 0 or empty, and was compared with the stated value.

**Fix.** The comparison normalizes both jobs, so stored ones match too. The completed problem has `slots_per_solve = 1` only if the model declares that itself, and drops such a `read` unless another rule renames.

**Rejected.** Dropping `slots_per_solve = 1` when the job is read: it overrides a model's default of 4.

**Cost.** A job that states one of those two keys has the digest of one that does not, unlike in 0.5.0.

**Tests.** `tests/runs/test_stated_defaults.py` and `JobIdentityTest.StatedDefaultsGiveTheSameJob`.
