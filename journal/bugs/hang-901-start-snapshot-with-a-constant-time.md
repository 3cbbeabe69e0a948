# A start snapshot with a constant coordinate is refused

**Found by** an independent review of the last fixes, run by a model. It is a regression of wrong-782's fix, which stays because that was a wrong answer of MITgcm.

**Symptom.** Each launch writes one record, named after its start, with `T = 1800`. The split check refuses it, although 0.5.0 completed with the right values.

**Cause.** In one comparison, those files equal the ones of a model that repeats its record of that time wrongly.

**Open.** No fix has been tried. A second restart with the same coordinate would tell them apart. Until then, list the variables in `launch_dependent_variables`.

**Test.** The expected failure is in `tests/known_issues/test_ambiguous_restarts.py`.
