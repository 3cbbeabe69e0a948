# An old model runs after a missed update or an error in bundling

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** One of three nodes had an old module, library or variable of a registered model, and its version ran. With a typo in the new model's `NAME.bundle.toml`, the continuation of a
restart file silently ran the old bundle.

**Cause.** The vote hashed the source tree before modules and libraries were added, and without the settings. The client discarded every error of the lookup by name.

**Fix.** Nodes vote on the digest of the finished bundle. The client falls back only if neither its model directory nor a node has the name.

**Rejected.** Voting on the model layer alone, which misses absolute `paths`, `programs` and installed packages.

**Cost.** Each voter builds the whole bundle; calls that arrive meanwhile share the next build. Nodes whose libraries differ no longer agree, so a name is refused while no
version has a majority.

**Test.** `test_vote_covers_the_settings_and_the_environment` and `test_error_in_bundling_the_named_model_selects_no_other` in `tests/models/`.
