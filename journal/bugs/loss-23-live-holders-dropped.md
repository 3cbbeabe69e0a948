# A few failures in one domain dropped most live holders

**Found by** an independent test of the core, run by a model.

**Symptom.** On 16 nodes in 3 domains, four nodes of one domain died. Every record shrank from 16 holders to 3, and three more
failures lost complete runs.

**Cause.** The target group was chosen among the usable nodes only. With domains of 6, 5 and 1, the only group that keeps a spare
vote after the loss of a domain has one member in each.

**Fix.** `choose_target_group` takes the larger of two groups: that of the usable nodes, and one, no larger than the present group,
that also keeps dead holders and needs only a bare majority after the loss of domains. The same failures now leave
16 holders, and a drain of those nodes leaves 11.

**What failed.** At first the group with dead holders could also grow. An independent test, run by a model, showed that added nodes
then never replaced a dead holder of three: the step only added holders, of which the two live ones were no majority.
`AddedNodeTest` covers that.

**Cost.** See [hang-15](hang-15-dead-holders-dropped.md). Runs that are created after those nodes are removed still get 3 holders.

**Tests.** `RecordQuorumTest.SevenSuccessiveLossesLeaveTheRunAvailable` and
`ReconfigurationTest.DrainOfMostOfADomainDropsOnlyTheHoldersThatWouldBeAMajority`.
