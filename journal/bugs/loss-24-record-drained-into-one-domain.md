# A failed drain moved records into one failure domain

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** All nodes of one of two hosts were drained together. The drains failed, but the records had left that host, and the
loss of the other host's disk lost 8 of 10 complete runs.

**Cause.** With one usable domain, holders were removed down to a count of two, whatever their domains.

**Fix.** Live draining holders stay in the target group if the others are in one domain. No removal leaves the surviving
holders in one domain.

**Cost.** None of those drains ends until one node of the domain is resumed, or another domain is added.

**Test.** `RecordQuorumTest.DrainOfOneOfTwoDomainsLeavesTheRecordInBoth`.
