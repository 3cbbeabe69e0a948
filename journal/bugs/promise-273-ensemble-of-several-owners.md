# An ensemble whose members have several owners was refused by its own ID

**Found by** an independent test of the clients' fixes, run by a model. It was never released.

**Symptom.** `wait --ensemble ID` called the ID ambiguous, and Python's `delete` left the other owner's members.

**Cause.** loss-161's fix told ensembles apart by ID and owner, as the cluster's view does (promise-165).

**Fix.** Both clients select by the ID alone, as 0.5.0 did. A name with several IDs is still refused.

**Test.** `test_ensemble_id_selects_the_members_of_all_owners`.
