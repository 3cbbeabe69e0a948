# Runs looked repaired while their records named retired disks

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** One of three failure domains of 16 nodes returned with empty disks. After 4 to 6 s, none of 700 runs was degraded, and all
their `record_holders` were live. Another domain was then stopped, and about 500 runs became unavailable.

**Cause.** The status listed holders by name, which a node keeps with its new disk. The slices had been copied during the outage, whereas a
record replaces its holders only afterwards, one per register version.

**Fix.** `record_holders` omits retired holders, and `retired_holder_count` counts them. `status`, the status page and the metric
`parareal_cluster_degraded_records` report such runs. [monitoring.md](../../docs/monitoring.md#the-end-of-a-repair) has the condition to wait for.

**Cost.** One optional field in a status reply, which a holder of an earlier release leaves at 0. The repair is no faster.

**Tests.** `RecordMaintenanceTest.StatusCountsRetiredHoldersUntilAnotherDomainMayFail` and `test_record_with_a_retired_holder_is_degraded`.
