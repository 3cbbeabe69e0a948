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

## A continuation that waited at the upgrade

**Fix.** The same rule applies at its start: it fails with `invalid_continuation`, and names the key. A job that 0.5.0 has stored is known by its lack of `lists_ancestors`, so no stored format changes.

**Cost.** A waiting chain of a model with a pattern such as `RESTART/*` ends there, and must be submitted again with `unverified = true`. It has computed nothing that is lost.

## What stays open

A continuation with that key, which declares that the model needs no such file, and one whose first slice 0.5.0 had already computed. Two other forms are fixed: [wrong-1115](wrong-1115-continuation-by-an-old-client.md) and [wrong-1116](wrong-1116-continuation-in-the-queue.md).

- **The file cannot be restored.** Its bytes are in no saved state if thinning has released that slice, and a path has only one slice. Only a repetition of the whole chain gives them, which is the same as submitting it again.
- **No launch shows that it is missing.** Take a model that writes `restart_2000` in step 2 and adds it in step 8 if it exists, and a right one that never writes it. From step 4 on, their states of 0.5.0 and all their launches are equal in every byte.
  Only launches from the predecessor's start differ, and the continuation's record has neither that state nor that job. Passing them on needs a new stored field, and the predecessor may be deleted.
- **A started continuation has no start at which to refuse it,** and 0.5.0 may have reported its wrong slices. Failing its next slice is possible, and was not done: it would not correct those slices, and would end the running jobs of all right models with such a pattern. The changelog says how to recognize it.

**Test.** `test_slice_that_may_lack_a_dropped_file_needs_a_declaration`, `PredecessorTest.CommandRunThatMayLackRestartFilesNeedsADeclaration`, `SlowStartTest.UndeclaredContinuationOfAStateThatMayLackRestartFilesFails`,
and the expected failure in `tests/known_issues/test_unchecked_assumptions.py`.
