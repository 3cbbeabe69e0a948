# An active run completes although a recomputation gives other bytes

**Found by** an independent test of the clients and connectors, run by a model.

**Symptom.** A running run lost both copies of a state, whose recomputation gave other bytes. It completed at a bound of 0, with a state that could never be fetched.

**Cause.** The replay of a saved slice has no earlier log to conflict with, and reports no certificate.

**Fix.** That of [hang-121](hang-121-failed-recomputation-is-not-reported.md): the replay compares its certificate with the record's, and reports `nondeterministic_model`.

**Test.** `test_differing_recomputation_fails_an_active_run`.
