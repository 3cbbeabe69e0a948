# A growing gang kept a slot that an urgent run awaited

`GangOfALowerPriorityHardlyDelaysAnUrgentUnsplitRun` took 567 s instead of 422 s in one of four seeds. It began to fail with a change of the
recipients of rumors, which had only shifted the order of events. Commit 81464499 undid that shift, and was rejected because it hid the cause.

A trace showed one task of the urgent run queued for 145 s. It belonged to the chain, so it could run only on its owner, whose slot a gang of normal
priority held. The owner had reclaimed that slot, and the leader knew that it had to release it at once. But the urgent run was ending, so the gang's
grant rose from 5 to 13 slots at the same time. `Gang::should_restart` honoured an urgent release only if the gang became smaller. For a growing gang it
weighed the lost work against the gain, and waited for the end of the task.

**Rule:** an urgent release depends on whether a member must leave, not on the gang's new size.

The same shift exposed a wrong set-up in `RepairRestoresTheCopiesOfACheckpoint`. It dropped the reports of saved slices to keep its run unfinished, but an
owner that holds the record reports without the network, so 8 to 16 more slices were saved, and one case completed before its faults. The set-up now drops
the pushes to later slices too. Its faults and assertions are unchanged.
