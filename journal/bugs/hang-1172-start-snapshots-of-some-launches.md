# Start snapshots at time 0 were refused if the next launch had none

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A valid model was refused if only its first two launches wrote a snapshot, or if the launch past the run's end had another time.

**Cause.** The fix of wrong-900 took the following launch's lack of the value for proof of a time.

**Fix.** The value stays a constant if an earlier launch has it too.

**Still open** if none has. Its launches then equal those of wrong-900's model. That fix stays, since that was a wrong answer.

**Test.** `test_start_snapshots_may_have_time_0`, and the expected failure in `tests/known_issues/test_ambiguous_restarts.py`.
