# A sea that freezes is refused, and no key alone is right

**Found by** an independent test of the last fixes of inputs, run by a model.

**Symptom.** 7 of 7 seas with a generated temperature that is clamped at 0 °C, finer than the job's grid, are refused, even for a run in August. 0.5.0 was exact in all, and the code before these refusals in 4.
`missing_value = 0` is refused, and `missing_value = []`, against the message's condition, is 2.9 to 5.8 K wrong. Of 500 regions of real temperatures, 30 are refused that were accepted before; a key alone is exact in 15 of the 19 with a reference.

**Cause.** The refusals of wrong-1155, wrong-1213 and [wrong-1254](wrong-1254-only-sea-is-restored-to-zero.md) judge each record alone. input-1212 and input-1253 are forms of this bug.

**Open.** The refusals are kept, since they replaced silent errors of up to 22 K. Refusing only cells that are 0 in every record was not built.

**Test.** An expected failure in `tests/known_issues/test_ambiguous_inputs.py`.
