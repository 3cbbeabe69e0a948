# One removal of most running nodes fails active runs

**Found by** an independent test of the check before a removal, run by a model.

**Symptom.** In a healthy cluster, one `cluster remove` of 3 of 5 or 4 of 7 nodes, without a drain, exits with 0. In six trials, 10 of 12 active runs
then failed with `record_lost`; in 8fb0f03, none of 12. Complete runs still verified. With 10 s between the removals, or a drain before each, none of 6 failed.

**Cause.** As in [hang-38](hang-38-removal-during-an-outage.md), the command sends each removal before the records have replaced the previous node.
`may_have_lost_outcome`, which is new in format 4, then counts 2 surviving holders of 5.

**Open.** No fix was attempted; the bug was found too shortly before the release to test one. The command could wait until no run refers to a removed
node before it removes the next running one. Dropping `may_have_lost_outcome` could let a run get a second outcome after a real loss.

**Test.** `test_removal_of_most_running_nodes_fails_no_active_run` in `tests/known_issues/test_node_modes.py`.
