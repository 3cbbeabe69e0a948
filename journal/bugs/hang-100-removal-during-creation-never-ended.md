# A removal of 12 of 14 nodes during a creation never ended

**Not reproduced.** It was seen once in the simulator while node roles were developed, and neither the seed nor a trace was kept.

**Attempts.** Four such removals on processes, during 592 submissions, all ended. So did 300 seeds of `RemovalTest.TwelveOfFourteenNodesAreRemovedDuringACreation`, which
starts both within 50 ms. One of those seeds showed [promise-470](promise-470-submission-proposes-removed-holders.md) instead.
