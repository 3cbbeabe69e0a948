# A nearly full node keeps deliveries that it can never make

**Found by** two independent tests, run by models, as hang-400 and hang-442. It was a regression of hang-171's fix.

**Symptom.** A storage node with less space than one state kept its share of the deliveries, which stayed `retrying`.

**Cause.** The choice of the node avoided only `is_disk_full`, which had come to mean under 64 KiB.

**Fix.** A node that cannot store a blob publishes its free space, and has the blob's size decided in the run's summary. Nodes with less space than that come last.

**Rejected.** The size of a state, from the start: a command model's is not known in advance, and the summaries of stored runs lack it.

**Cost.** One failed attempt.

**Test.** `test_node_without_space_for_a_state_passes_its_deliveries_on` in `tests/delivery/test_delivery_progress.py`.
