# `run` refuses an unmodified result of a development build

**Found by** an independent test of [loss-506's fix](loss-506-result-edited-in-place.md), run by a model.

**Symptom.** A result of 11139494 was refused as modified, whereas one of 0.5.0 is kept as a backup and replaced.

**Cause.** That build calls itself 0.6.0, and wrote no checksum. HDF5 also removes the checksum when it edits a file, so the two look alike.

**Kept, as a cost.** It is not listed as a known issue: no release wrote such files, nothing is lost, and the error now names both causes. A new attribute would tell them apart, but would be in every result for good.
There is no test, since it needs the earlier programs.
