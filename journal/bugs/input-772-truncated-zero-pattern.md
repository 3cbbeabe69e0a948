# A truncated record of zeros refuses a valid data set

**Found by** an independent test of [input-123's fix](input-123-data-set-of-another-basin.md), run by a model. It was never released.

**Symptom.** A flux with scattered zeros was refused, although most of the job's land had other values, and the job with the files ran.

**Cause.** The record ended before that land, and the test took the covered cells as a sample.

**Fix.** The other cells count as free of zeros, so a truncated record refuses only what the file's test refuses.

**Cost.** Such a record detects less. Land within wet cells [now counts as zeros](input-123-data-set-of-another-basin.md#zeros-on-land-that-is-smaller-than-a-cell).

**Test.** `test_truncated_zero_pattern_does_not_stand_for_all_land` in `tests/netcdf/test_input_basins.py`.
