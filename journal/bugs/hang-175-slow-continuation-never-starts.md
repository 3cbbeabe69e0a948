# A continuation never starts if its transfer or its model's start is slow

**Found by** independent tests of records and of the fleet, run by models.

**Symptom.** With a restart of 128 MiB at 40 Mbit/s, five compute nodes declined the start 18 times in 330 s, and received 2,176 MiB. With a model that starts in 8 s and `--idle-timeout 2`,
each new compute node left during the start.

**Cause.** The starter declined after three answers "is being fetched", whatever the transfer's progress, and the blob was removed 10 s after its late arrival. The idle monitor counted only slot time.

**Fix.** An answer counts against a node only if no byte of the state has arrived since the previous one. A request that retains a blob also covers one that is still being fetched. That ends the same loss for
`predecessor_slice` and for the search of a retry, and for blobs of up to 32 MiB, whose partial size is unknown: the start succeeds when it returns to that node. The idle monitor also counts each received chunk of any blob, and a continuation's validation.

**Rejected.** Counting every attempt as work. A node that fails each validation, or a run whose state is unavailable, would keep a machine for ever. A validation therefore no longer counts once it has failed on that node.

**Cost.** A node keeps a blob that arrives late for 10 minutes.

**Test.** `SlowStartTest` in `daemon/continuation_starter_test.cpp`, `BlobTableTest.BlobThatArrivesAfterItsRetentionIsKept`, and `tests/cluster/test_slow_continuation_start.py`.
