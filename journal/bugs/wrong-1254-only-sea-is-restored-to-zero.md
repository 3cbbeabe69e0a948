# A job's only sea is restored to 0 °C

**Found by** the final independent check, run by a model.

**Symptom.** Levitus lacks the Black Sea. With 0 on land and `land_value = 0`, a job of only that sea was silently restored to 0 °C. 0.5.0 does the same.

**Cause.** The fix of [wrong-1213](wrong-1213-absent-sea-is-zero.md) compared the zeros with the record's other temperatures, and passed if there were none.

**Fix.** Such a record is refused too.

**Cost.** A sea that is exactly 0 °C everywhere in one record is refused, even if the run does not use that record, and the file must then be rewritten unless it has the job's coast and grid (wrong-1281). The same check reported that for wrong-1213's refusal, as input-1253.
A frozen sea and one that the file lacks have equal bytes in that record.

**Test.** `test_only_sea_that_a_file_lacks_needs_missing_value`.
