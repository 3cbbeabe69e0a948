# A nearly full node refuses a continuation as invalid

**Found by** an independent test of the fix of [promise-1002](promise-1002-full-node-refuses-a-continuation.md), run by a model.

**Symptom.** With 5 MiB free on one of three nodes and a model of 30 MB, 5 of 18 queued continuations exited with 2.

**Cause.** That fix answers 503 only if the node counts as full, which means under 64 KiB.

**Open.** A 503 for any failed copy was built, and broke the replacement of damaged blobs. The transfer would have to report why it failed; that was not attempted.

**Test.** An expected failure in `tests/known_issues/test_input_storage.py`.
