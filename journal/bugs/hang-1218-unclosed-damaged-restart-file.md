# An unclosed restart file with a damaged heap hangs the client

**Found by** an independent test of NetCDF inputs on real files, run by a model.

**Symptom.** A file that a killed program had open for writing, with a flipped bit in its heap, hung the client for 5 of 15 offsets.

**Cause.** Since [promise-1158](promise-1158-unclosed-restart-file-is-refused.md), it counts as a file without a checksum.

**Open,** as a form of [hang-1020](hang-1020-damaged-heap-hangs-the-client.md), whose row and test cover it. Hashing with the superblock's flags and checksum restored would fix it, and was not attempted for lack of time.
