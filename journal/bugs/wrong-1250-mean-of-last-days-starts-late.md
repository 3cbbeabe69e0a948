# A mean of last days starts the job a month late

**Found by** the final independent check, run by a model.

**Symptom.** `ncra` of three Januaries, each stamped at 18:00 of day 31, started the job in February. So did 7 of 16 such choices. 0.5.0 does the same.

**Cause.** Leap days move the mean into day 1 of the next month. The fix of [wrong-1215](wrong-1215-mean-of-first-days-is-a-month-early.md) covers only the opposite move.

**Open.** No fix was attempted. The mirrored rule would also refuse every monthly record that is stamped at noon of day 1, unless it used the months in the files' names.

**Test.** An expected failure in `tests/known_issues/test_ambiguous_inputs.py`.
