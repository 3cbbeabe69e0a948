# A restart file is continued with another model of the same name

**Found by** an independent test of restart files with bundles, run by a model.

**Symptom.** A run of an edited copy of `cooling`, given as `model.source`, was continued by a job without a `[model]` table. From the run ID, it
ended at 57.68 degrees. From its restart file, on the same cluster, it ran the installed `cooling`, and ended at 32.40 with `error_bound = 0` and a warning.
An edit in the client's model directory had the same effect.

**Cause.** The client looked up the inherited name before it considered the file's bundle, because the cluster may no longer have those blobs.

**Fix.** An inherited name selects no code. A model of that name only supplies the blobs of an equal digest. If neither it nor a node has them, the refusal
names `model.source`.

**Rejected.** Ignoring an explicit `model.name` too, as the continuation of a run does. On a cluster without `allow_job_code`, the name is the only way
to select a registered model whose libraries differ from the client's, so the file could not have been continued there.

**Test.** `tests/models/test_restart_bundles.py`.
