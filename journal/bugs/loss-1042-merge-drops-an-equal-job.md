# A merge takes a repeated job for another one, and drops its result

**Found by** an independent test of backups and merges, run by a model.

**Symptom.** The original cluster had completed a job, and the restored one had cancelled the same file under the same request ID. The merge kept 0 of 8 slices, and reported another job.
That took a deadline, a continuation that only one cluster had queued, or an original of 0.5.0.

**Cause.** The merge compared hashes of the whole stored jobs, with the fields that depend on the time or the release of a submission.

**Fix.** Two started jobs are equal if their problem digests, their inherited bounds, their [predecessors and ancestors](wrong-1132-merge-joins-a-new-chain.md) and the fields that a repeated request ID compares are.
[loss-1134](loss-1134-merge-of-two-model-versions.md) has what remains.

**Test.** `RunMergeTest.TimeAndReleaseOfASubmissionDoNotChangeItsJob`.
