# An isolated node failed a healthy run

**Found by** three independent tests, run by models.

**Symptom.** One of five nodes had other model files and was cut off for 22 s. As the partition healed, a run that the
others were computing failed with `version_changed`.

**Cause.** In its own view the node was the first live holder, and no live node had the run's version. It stored that
failure, and proposed it when a majority next answered. A `worker_failure` that was reported inside a minority was stored
in the same way.

**Fix.** The version failure is never stored. It must hold at five successive confirmations, 2 s apart, while most of the
roster is alive, and again when it is proposed. A reported `worker_failure` expires after 5 s unless its slice repeats it,
and `confirm_slice_failure` needs a live majority. Failures that are properties of the job, such as nondeterminism, are still kept.

**Not chosen.** One check after the confirmation: just after a partition, the nodes with the version still seem dead.

**Cost.** A real `version_changed` takes about 10 s instead of 2 s. While half of the nodes are dead, the run stalls instead.

**Tests.** `tests/cluster/test_isolated_holder.py`, `RecordMaintenanceTest.WorkerFailureThatWasReportedInAMinorityExpires` and
`FaultyNodeTest.IsolatedMinorityDoesNotFailTheRun`.
