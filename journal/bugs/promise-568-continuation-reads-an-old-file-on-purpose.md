# A continuation that reads an old restart file on purpose is refused

**Found by** an independent review of the fix of wrong-520, run by a model.

**Symptom.** A model whose outputs are anomalies from its first snapshot cannot be continued at the end of a year.

**Cause.** Its first slice behaves as that of a model that opens an old file by mistake, and no launch can cross its start.

**Still open.** The predecessor's evidence would tell them apart, but a continuation gets only the state, whose bytes must not depend on a check.

**Test.** `tests/known_issues/test_reference_restart_file.py`, an expected failure.
