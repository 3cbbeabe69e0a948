# `fetch --raw` refuses its own earlier states

**Found by** an independent test of the connectors, run by a model.

**Symptom.** After thinning, the final fetch refused the directory of a partial one.

**Cause.** Only the names that it wrote counted as part of the result.

**Fix.** So does a file with the digest of that slice's released output.

**Cost.** Those files are read once.

**Test.** `tests/runs/test_ended_runs.py`.
