# A continuation fails for an inherited output pattern

**Found by** an independent test of the manual's uses, run by a model. Release 0.5.0 has it too.

**Symptom.** A model writes `geometry.txt` only in a launch from step 0. Its continuation, which sets no model key, launches all its slices and fails with "matches no file". So does one that is shorter than an output's period.

**Cause.** The split check requires a match for each pattern, so that no run completes without the files of a misspelled one. The problem does not say which patterns are inherited.

**Open.** No fix was built. The error now says that the key is inherited.

| Option | Consequence |
|---|---|
| Mark the inherited patterns | It needs a new field of the stored problem, which changes `problem_sha256` and the comparison of a repeated submission. |
| Exempt all patterns of a continuation | One that sets a misspelled pattern completes without its outputs. |
| Look for a match in a cold start, and after the run's end | It misses longer periods than it launches. The first task would still launch all slices, and then the whole run at once, whose outputs may not fit `TMPDIR` (wrong-46). |

**Test.** The expected failure is in `tests/known_issues/test_ambiguous_restarts.py`.
