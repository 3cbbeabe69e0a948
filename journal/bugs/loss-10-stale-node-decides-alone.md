# A stale node decided with a quorum of one

**Found by** two independent tests, run by models.

**Symptom.** A node was cut off and replaced as a holder, and two other disks were replaced one at a time. On its return it
answered for deleted runs, and its cancels replaced complete runs.

**Cause.** It learned that both disks were retired before it learned the runs' new holders. The quorum of its old register
shrank to the one survivor, itself.

**Fix.** A quorum shrinks, and a record is called lost, only once a roster without the retired disks has settled. Settling
merges the other members' catalogs, and a holder grants no vote on a register that its catalog has superseded.

**What failed.** Requiring only that the settled roster is the current one: the case still failed in 1 of 8 attempts.
A member's retired disks merge independently of its process entry, and an old entry with a higher incarnation hides the new
disk for a while. The roster's hash is then unchanged. `covers_all_retirements` therefore also checks the settled disks.

**Cost.** After the loss of half of a run's disks, other dead members may have to be removed too. The 503 names them.

**Tests.** `RecordQuorumTest.NodeThatLearnsOfRetiredDisksBeforeTheCatalogDecidesNothing` and
`ReconfigurationTest.RetirementThatLeavesTheRosterHashUnchangedShrinksNoQuorum`.
