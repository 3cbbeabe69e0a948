# Daily sunlight in the Arctic is refused, and no key alone is right

**Found by** an independent test of the last fixes of inputs, run by a model.

**Symptom.** 16 of 300 Arctic regions with generated daily sunlight, finer than the job's grid, are refused. 0.5.0 was within 0.001 K in all. `missing_value = 0` is refused or up to 0.29 K wrong,
and `missing_value = []`, against the message's condition, 3.8 to 11 K. Only a file with missing values on land gives the right result.

**Cause.** The refusal of [wrong-1154](wrong-1154-dark-sea-gets-sunlight.md) judges each record alone, and such a file has both land and true zeros.

**Open.** The refusal is kept, since it replaced silent errors in 9 of 11 real cases. Refusing only cells that are 0 in every record was not built; a similar use of other records [failed](wrong-1216-gaps-become-a-flux-of-zero.md).

**Test.** An expected failure in `tests/known_issues/test_ambiguous_inputs.py`.
