# `fetch` waits for a recomputation that fails

**Found by** an independent test of storage, run by a model.

**Symptom.** Both copies of a complete run's state were lost, and its model now failed or gave other bytes. Every download got "is being fetched or recomputed", for which the clients wait a day.

**Cause.** The replay reported its failure only to the record, which ignores that for an ended run. Nothing compared a replay's certificate with the saved one.

**Fix.** A replay that ends without the requested blob compares its certificate with the record's. The holder remembers a failure of a saved slice for as long as it is
reported. A download of a blob without a live copy still attempts the recomputation, and then gets 409 with that failure.

**Rejected.** An answer from the slice to the requester. The failing slice can be any earlier one that the replay needs.

**Cost.** While one recomputation fails, the run's other blobs without a live copy get that error too, unless they are restored within the request.

**Test.** `tests/cluster/test_failed_recomputation.py`.
