# A linked namelist bypassed its template

**Found by** an independent test of command models, run by a model.

**Symptom.** With `input.nml -> config/input.nml` and a template beside the target, the model used a viscosity of 100 instead of the job's 500.

**Cause.** A link was staged as a link into the bundle, where it resolved to the original.

**Fix.** A link is recreated with a relative target in the work directory. One that a pattern matches becomes a copy of the staged target.

**Cost.** A stored slice that used the original is recomputed with other bytes, which is an explicit error.

**Test.** `test_links_resolve_in_the_work_directory`.
