# A file with two records makes a centred series need a key

**Found by** an independent test of [input-230's fix](input-230-means-with-gaps-are-refused.md#a-file-of-longer-records), run by a model. It was never released.

**Symptom.** Daily means at noon were refused if gaps had left two records in one month's file.

**Cause.** The file's spacing also counted against the default readings, which take a stamp for the centre whatever the record's length.

**Fix.** It counts only against `time_stamp = "start"` and `"end"`.

**Test.** `test_file_with_two_centred_records_between_gaps_needs_no_time_key` in `tests/netcdf/test_input_evidence.py`.
