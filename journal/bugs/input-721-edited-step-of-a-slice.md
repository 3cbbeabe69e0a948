# A slice whose step was edited was continued at that step

**Found by** an independent test of continuations, run by a model.

**Symptom.** With `"step": 9` instead of 8 in `slice.json`, the state of step 8 was launched as step 9 of the same chain.

**Cause.** A digest covered the state's files, but none their description.

**Fix.** `slice.json` has `metadata_sha256`, as a restart file of an array model does. A description that does not match it needs `new_chain = true`.

**Cost.** The descriptions of runs with an earlier model version have no digest, since a delivery that resumes after the upgrade must write the same bytes. They are trusted as before.

**Test.** `test_edited_description_needs_a_new_chain`.
