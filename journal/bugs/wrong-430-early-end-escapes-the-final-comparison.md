# A run that ended early, and a continuation, escaped the check of dropped files

**Found by** an independent test of continuations, run by a model. It was never released.

**Symptom.** `serial --step 28` of a job of 32 steps wrote 28 instead of 29, and the continuation of a cancelled run was wrong too.

**Cause.** Only the last slice checked the dropped restart files.

**Fix.** That of wrong-350: nothing is dropped, and each slice is tested itself. For a problem of 0.5.0, `verify --partial --serial` checks up to the last saved slice.

**Limit.** The continuation of a run that 0.5.0 has begun takes that run's state as it is. Its bytes equal those of a model that never wrote the missing file, so only `verify` of that run can tell.

**Test.** `test_serial_checks_a_slice_before_the_last`, `test_continuation_gets_the_old_restart_files_of_its_predecessor`.

## The continuation of a run of 0.5.0

**Fix.** The client and the nodes refuse it if a wildcard of `model.state` could match a dropped file, unless the job has `unverified = true`, as for other runs that stored too little. A new `slice.json` has `model_version`,
so a path without it counts as of 0.5.0. The MITgcm and ROMS recipes of that release have no such wildcard.

**Cost.** A model with a pattern such as `RESTART/*` needs that key once, even if it rewrites all files.

**Still open** with that key, and for a continuation that was submitted before the upgrade. Failing that one at its start was not tried: it would end acknowledged chains of models that need no old file. The file itself cannot be restored: its bytes are in no saved state if thinning has released that slice, and a path has only one slice.
Only a repetition of the whole chain would give them, which is the same as submitting it again.

**Test.** `test_slice_that_may_lack_a_dropped_file_needs_a_declaration`, `PredecessorTest.CommandRunThatMayLackRestartFilesNeedsADeclaration`, and the expected failure in `tests/known_issues/test_unchecked_assumptions.py`.
