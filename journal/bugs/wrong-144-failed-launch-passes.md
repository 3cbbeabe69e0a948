# A failed launch passed its checks

**Found by** an independent test of command models, run by a model.

**Symptom.** Runs completed at time 21,000 for 24,000, at step 350 of 400, and with a NetCDF output of 0 bytes.

**Cause.** A file had only its first state rule. The log of a trial was staged with its success text. A file under 8 bytes was raw, and the minimum size of a classic file omitted its header.

**Fix.** Every matching rule's `type` and `expected` apply, and a `read` that applies to no file is refused. A log that has the success text is not staged, unless it is a program. The minimum size includes the header, and a
prefix of a signature is truncated if it has four bytes or the name has a NetCDF extension.

**Rejected.** Searching only past the staged log's size: a model that rewrites its log with the same text would fail. Staging no log at all: a pattern such as `ocean*` also matches inputs.

**Cost.** A later rule with `type` now also applies to the files of an earlier one.

**Test.** `tests/models/test_launch_files.py`, `StateValidationTest.RejectsNetcdfThatEndsAtAnyOffset`.
