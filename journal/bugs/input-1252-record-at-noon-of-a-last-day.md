# One record at noon of a last day is refused

**Found by** the final independent check, run by a model.

**Symptom.** `ncra -d time,2,2` of monthly records that are stamped at noon of their last days needs `start_date`. 0.5.0 dated it correctly.

**Cause.** The fix of [wrong-1215](wrong-1215-mean-of-first-days-is-a-month-early.md) also applies to the mean of one record, and to the files of one year.

**Open.** No fix was attempted. The refusal is kept, since wrong-1215 was silent, and `start_date` gives the earlier bits.

**Test.** An expected failure in `tests/known_issues/test_ambiguous_inputs.py`.
