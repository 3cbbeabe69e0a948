# Concurrent deliveries exceed the daemon's 256 MiB

**Found by** an independent test of delivery, run by a model.

**Symptom.** A node that delivered six runs with states of 16 MB to two stores exceeded the limit.

**Cause.** Only states above 32 MiB were streamed. For smaller ones, each of two attempts per store held the mask, the weights, a batch of states and a batch of chunks.
A directory also copied up to 16 MiB of each chunk to hash it.

**Fix.** States and fields above 1 MiB are streamed into their chunks, and hashed 1 MiB at a time. All open Zarr files share one batch size, and a store gets a second attempt only while under four run.
The peak with two directories was 77 MiB for states of 16 MB, 140 MiB for 31.5 MiB, 120 MiB for 41 MiB, and 134 MiB for 1 MB.

**Rejected.** One budget that attempts wait for: a store that hangs would keep its share, and stop the others.

**Cost.** States of 1 to 32 MiB are fetched one at a time, and concurrent deliveries write fewer chunks in parallel. Each store keeps one attempt, so over five busy stores can need 32 MiB more each.

**Test.** `tests/delivery/test_delivery_memory.py`.
