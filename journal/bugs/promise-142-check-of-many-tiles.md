# The split check ran out of descriptors, and took quadratic time, with many tiles

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** With 96 tiles, `model check` failed with "Too many open files". With 360, it took 30 s for 80 MB.

**Cause.** Every tile's file was a candidate for each reference file, and all were open at once.

**Fix.** `compare_outputs` reads each NetCDF file once, into digests (wrong-141).

**Cost.** Memory for a digest of each record of each variable.

**Test.** `OutputComparisonTest.OpensOneFileAtATime`.
