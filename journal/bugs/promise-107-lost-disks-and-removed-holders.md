# A new disk lets a delayed drain win, and removals fail an interrupted submission

**Found by** a review of the documents, run by a model, and then scripted in the simulator.

**The delayed drain.** Two of three nodes acknowledged a resume. One was cut off and the other got a new disk, which formed a majority with the third for an earlier drain.
Mode rounds now count the disks of the settled roster, so a new disk counts only once the roster has settled with it, or if all surviving disks answer.
`ModeOrderTest.NewDiskLetsNoDelayedDrainUndoALaterResume` shows it.

**Still open.** If only one node has accepted a creation and most of its holders are then removed, the repeated submission must complete that value, and the run fails with `record_lost`. It was never acknowledged.
Trusting the survivors would be wrong for a record whose holders were lost or removed by an earlier release, and the roster does not say when a holder was removed.
`test_interrupted_submission_survives_the_removal_of_its_holders` is expected to fail.
