# promise-6: alerts, downloads and the degraded count during an outage

**Found by** independent tests of the operator's tools and of request histories, run by models. The omitted inputs were found by reading.

**Symptom.** Without a majority, no documented alert fired. An isolated node served a slice of a deleted run. An input
with one live copy appeared in no status or metric.

**Cause.** `/metrics/cluster` can answer 503, so its alerts had no data, and the alert on `up` selected only the other scrape job.
A download of a pinned blob skipped the record. The degraded count covered only the blobs of saved slices.

**Fix.** An alert on `up{job="parareal-cluster"}`. Every download reads the record. `degraded_input_count` and
`parareal_cluster_degraded_inputs` count inputs with fewer than two copies on live holders.

**Rejected.** Skipping the record while a majority seems alive would still serve the blob until the failure timeout.

**Cost.** One quorum read per download. A node without a majority answers 503 even for a blob that it has. A live holder
that has not answered recently counts as having an input.

**Tests.** `tests/cluster/test_outage_reporting.py`. The third symptom, a listed holder without a copy, ended with the storage fixes.
