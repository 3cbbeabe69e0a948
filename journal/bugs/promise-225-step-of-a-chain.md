# A step of a complete chain is labelled partial

**Found by** an independent test of the connectors, run by a model.

**Symptom.** `--chain --step` within a cancelled predecessor wrote `PARTIAL`.

**Cause.** The label came from the run that has the step.

**Fix.** A run that a complete one continues needs no label.

**Test.** `tests/runs/test_ended_runs.py`.
