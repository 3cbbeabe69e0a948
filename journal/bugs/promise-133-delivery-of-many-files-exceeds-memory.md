# The delivery of 700,000 files exceeds the daemon's memory

**Found by** an independent test of command models, run by a model.

**Cause.** The key and version of every file stayed in a map until the confirmation.

**Fix.** They are compressed after each slice, and confirmed slice by slice.

**Rejected.** Reading the names from the archives again, which doubles the reads of a delivery.

**Cost.** Memory still grows with the files, but by their incompressible part, mostly the digest.

**Test.** `test_memory_of_a_delivery_does_not_grow_with_its_files` in `tests/delivery/test_delivery_progress.py`.
