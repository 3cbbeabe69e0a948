# An HTTP job with a smaller bound matches a continuation whose predecessor is deleted

**Found by** an independent test of the fix of [promise-5](promise-5-repeated-submission.md), run by a model.

**Symptom.** A continuation with `inherited_error_bound` 0.5 completed, and its predecessor was deleted. Its request ID with 0.25 got 200 instead of 409.
The returned bound is the larger one, so it is still valid.

**Cause.** The start of a run replaces the given bound by the maximum of that and the predecessor's. An identical repeat can thus have a smaller bound too.

**Open.** Telling them apart needs the given bound in the stored job, which changes the format. That was not attempted. The CLI sends a digest of the job file,
and is not affected.

**Test.** The expected failure is in `tests/known_issues/test_submission.py`.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.
