# An ensemble's file has two records for one time

**Found by** an independent test of the connectors, run by a model.

**Symptom.** With `dt_s = [0.1, 0.3]`, the times 0.3 and 0.30000000000000004 each had NaN for one member.

**Cause.** Times and bounds were compared exactly.

**Fix.** They match within a relative 4 × 2⁻⁵², unless a member's own records are about that close.

**Test.** `tests/runs/test_ensemble_axes.py`.
