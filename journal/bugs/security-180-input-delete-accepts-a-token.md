# `input delete` accepts a token's ID

**Found by** an independent test of tokens, run by a model.

**Symptom.** An operator's `input delete TOKEN_ID` printed "deleted", while all nodes still accepted the token for their lease.

**Cause.** A token has the record of a data set, and an operator's request skipped the lookup that tells them apart.

**Fix.** Every change of a data set passes `authorize_data_set`, which answers 404 for a token.

**Test.** `test_deletion_of_a_data_set_refuses_the_id_of_a_token` in `tests/cluster/test_repeated_changes.py`.
