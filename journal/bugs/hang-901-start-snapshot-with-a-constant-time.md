# A start snapshot with a constant coordinate is refused

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-782's fix, which stays because that was a wrong answer of MITgcm.

**Symptom.** Each launch writes one record, named after its start, with `T = 1800`. The split check refuses it, although 0.5.0 completed with the right values.

**Cause.** In one comparison, those files equal the ones of a model that repeats its record of that time wrongly.

**Open.** Two fixes were built and reverted. Each took the coordinate for a constant if a further launch wrote it too, and each passed a wrong model.

| The further launch | The wrong model that writes that value in it |
|---|---|
| The steps after the compared ones | Each restart repeats the time of the latest record (wrong-1112). |
| The run's first slice, or one step from the first compared launch's start | A partial record has the time of its period's end (wrong-1170), or each restart repeats the time of the cold start's record (wrong-1171). |

A model that begins each restart with a wrong record at the start date, and writes no other in the compared steps, equals the valid one in all those launches. Only its user can tell them apart, so the error names `launch_dependent_variables`.

**Test.** The expected failure is in `tests/known_issues/test_ambiguous_restarts.py`.
