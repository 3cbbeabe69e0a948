# The test of a run without space was flaky

**Found by** an independent test of the fixes for fleets and disk space, run by a model.

**Symptom.** `test_run_without_space_blocks_no_other_run` failed 17 of 25 times under load, since a node was `disk_full`. It also deleted the large run before it submitted the small one.

**Cause.** The test left 20 MiB on disks to which nodes were writing states of 16 MB, and at once expected no node to be full. A solve that has begun can take that space, so
the test was wrong. The reported 0 bytes may also have come from hang-286.

**Fix.** The nodes get their slots only after the disks are filled. The test still expects no full node, and now also that the small run completes beside the stalled one, which completes when the space returns.
`StateSpaceTest` in the simulator has the same rule.

**Test.** `tests/cluster/test_full_disk_recovery.py`.
