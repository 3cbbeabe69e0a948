# wrong-24: a lazy dataset returned a later run's values

**Found by.** An independent test of the clients, run by a model.

**Symptom.** `open_dataset` in a loop with one path gave every member the last one's values.

**Cause.** xarray opens a closed file again by its path when a value is first read.

**Fix.** The dataset opens only the file that it was created from, and otherwise raises an error that names the cause.
Loading eagerly was rejected: a result can exceed the memory.

**Cost.** None.

**Test.** `test_dataset_never_reads_a_later_download`.
