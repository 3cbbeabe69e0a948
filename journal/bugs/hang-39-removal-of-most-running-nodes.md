# One removal of most running nodes fails active runs

**Found by** an independent test of the check before a removal, run by a model.

**Symptom.** In a healthy cluster, one `cluster remove` of 3 of 5 or 4 of 7 nodes, without a drain, exits with 0. In six trials, 10 of 12 active runs
then failed with `record_lost`; in 8fb0f03, none of 12. Complete runs still verified. With 10 s between the removals, or a drain before each, none of 6 failed.

**Cause.** As in [hang-38](hang-38-removal-during-an-outage.md), the command sends each removal before the records have replaced the previous node.
`may_have_lost_outcome`, which is new in format 4, then counts 2 surviving holders of 5.

**Fix.** Before it removes a running node, the command waits until no run refers to the nodes that it has just removed. Dropping
`may_have_lost_outcome` instead could let a run get a second outcome after a real loss.

**Cost.** The command lasts as long as those repairs, and fails after 60 s without progress.

Separate commands and HTTP requests do not wait. The later fix of hang-38 refuses them instead.

**Tests.** `tests/cluster/test_removal_sequences.py`.
