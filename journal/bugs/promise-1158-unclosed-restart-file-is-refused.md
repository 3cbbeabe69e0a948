# A restart file that a killed program had open is refused

**Found by** an independent test of [hang-1020's fix](hang-1020-damaged-heap-hangs-the-client.md), run by a model. It was never released.

**Symptom.** An intact file did not match its checksum after a process had opened it for writing and ended without closing it.

**Cause.** HDF5 sets a flag in the superblock at the open, and removes the checksum only at the close.

**Fix.** A file with that flag counts as one without a checksum, so the digests of its state and metadata decide.

**Test.** `test_restart_file_that_a_killed_program_had_open_is_accepted` in `tests/cli/test_destinations.py`.
