# One selected record is refused as a mean over years

**Found by** an independent test of the last fixes of inputs, run by a model.

**Symptom.** After `cdo seltimestep`, `seldate`, or a range of one record, the `ncra` of a record that is stamped on day 5 or 28 needs `start_date`, in 12 of 12 cases.

**Cause.** The fix of [wrong-1251](wrong-1251-hyperslab-hides-a-mean-of-years.md) recognizes only NCO's single index as one record.

**Open.** No fix was attempted. The refusal is kept, since wrong-1251 was silent, and `start_date` gives the earlier bits.

**Test.** An expected failure in `tests/known_issues/test_ambiguous_inputs.py`.
