# test-1: the simulator avoided some faults

**Found by** a model's review of the fault generator.

**Removed.**

- The 30 s between a data loss or a growth and the next period.
- The surviving seed address that every node was given.
- The end of most checks after a second data loss. Only the runs submitted until that period's end are now exempt.

**Added.** Periods without reads, histories of up to 40 ended runs, a clock that is wrong by up to a year against a retention of 30
days, and the completeness of every successful list of up to 17 nodes.

The new seeds found one bug, which [hang-30](hang-30-simulated-liveness.md) describes, and one fault of the generator: a paused node
applied a drain after the operator had seen the later reactivation. The operator now awaits such requests.

**A removal that was repeated for ever.** In seed 9382713, the operator requested the removal of two of five nodes while a third was disconnected.
The refusal was right, since two of five holders would have remained, and it advised a reconnection. The operator would have done that, but only after
the removal. It now follows the advice, and removes live nodes one at a time, as `cluster remove` does. No check has changed. `SeedRunTest` has
the seed, which fails without the reconnection.

**Less strict than at c0cceca,** by an independent review, run by a model. The cluster now refuses more removals, so the operator falls back from a joint removal to
single ones, and restores or removes absent nodes whenever a quorum may be lacking. A wrong refusal in these cases passes.

**Failing seeds.** In 96001022 and 96003139, a removed node with broken links restarts and cannot join, so it never learns of its removal. The check for leaks
counts its blobs, although a retired directory keeps them by design. So did seed 1302964 at d15f17dc, in which every node that the removed one knew had been removed too.
Before that check, the operator now stops a removed node that has not joined since its start. One that has joined must still stop by itself (`RemovalTest.BlobsOfARemovedNodeThatReachesNoMemberAreNoLeak`).

**Open.** The operator still removes a destroyed machine from a cluster with three failure domains, or if that
machine and retired disks block the catch-up of a record's latest holders. The second case replaces the 30 s, which had avoided it.
Without that, 40 of 1,679 seeds
failed. Those were not traced; a restart during such an outage is [hang-15](hang-15-dead-holders-dropped.md). Processes are not
simulated, so they cannot be counted.

**After 906f353.** The simulated operator no longer falls back after a refusal, or awaits delayed requests: see [removal-fence](../removal-fence.md).

**At 2b868087,** 1 of 20,000 new seeds failed. In 1613214, all nodes restart, and one of a run's five holders is destroyed before it returns. The run gets 503 with the advice to remove that node, which the operator does not do.
Two of the other holders share a failure domain, so this is probably [hang-15](hang-15-dead-holders-dropped.md); it was not scripted.
