# `retry` asks for an import that has been repeated

**Found by** an independent test of recovery and merges, run by a model.

**Symptom.** After a data set's record was lost and its import repeated, `retry` was refused with "import it again".

**Cause.** The retry copied the lost ID.

**Fix.** If one of the job's data sets is lost, the retry names those that have its series, under any name, as a continuation does.

**Cost.** A retry reads its data sets' records first, and those of all data sets if one is lost.

**Test.** `test_retry_uses_the_repeated_import_of_a_lost_data_set`.
