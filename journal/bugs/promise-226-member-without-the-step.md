# One member without the step refuses a partial ensemble

**Found by** an independent test of the connectors, run by a model.

**Symptom.** `fetch --ensemble --partial --step` failed if a member had slices, but not that step.

**Cause.** Only members without slices were skipped.

**Fix.** Such a member is skipped too, unless all are.

**Test.** `tests/runs/test_ended_runs.py`.
