# hang-13: nodes stayed `disk_full` with empty disks

**Found by** independent tests of storage and of the operator's tools, each run by a model.

**Symptom.** Nodes with space for under eight states of one run stayed full after its deletion, and every job got 429.

**Cause.** A full node kept its largest reserve so far, since the run that set it leaves its cache once it gets no work.

**Fix.** It keeps the state size of each run separately, and only while that run is active in the catalog.

**Cost.** None. While such a run is active, the nodes that are too small for it still take no other work.

**Test.** `tests/cluster/test_full_disk_recovery.py`.
