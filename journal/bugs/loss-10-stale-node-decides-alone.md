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

## Why its two scripts gave no verdict at 906f353

Both await the end of each repair by polling `GET /v1/runs`. They pause or isolate one of four nodes, and then replace the disk of a
second. From then on the list gets 503, since the silent node and the lost disk could together hide a run
([promise-2](promise-2-list-quorum.md)). Each run's status still answers. So the scripts timed out before their trigger.

With the status of each run instead of the list, both reach the trigger at 906f353 and pass: in 4 attempts of the first no deleted run
returned and no count went back, and in 1 of the second the stale node answered none of 16 cancels.
