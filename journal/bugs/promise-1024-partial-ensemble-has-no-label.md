# A partial ensemble of a command model has no label

**Found by** an independent test of the clients, run by a model.

**Symptom.** If the missing members had no slice, `fetch --ensemble --partial` wrote no file `PARTIAL`.

**Cause.** The ensemble's label covered only the replacement of its members.

**Fix.** It stays, with the members' states, if the result is partial.

**Test.** `test_directory_of_a_partial_ensemble_has_a_label` in `tests/cli/test_kept_results.py`.
