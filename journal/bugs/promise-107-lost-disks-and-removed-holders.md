# A new disk lets a delayed drain win, and removals fail an interrupted submission

**Found by** a review of the documents, run by a model, and then scripted in the simulator.

**The delayed drain.** Two of three nodes acknowledged a resume. One was cut off and the other got a new disk, which formed a majority with the third for an earlier drain.
Mode rounds now count the disks of the settled roster, so a new disk counts only once the roster has settled with it, or if all surviving disks answer.
`ModeOrderTest.NewDiskLetsNoDelayedDrainUndoALaterResume` shows it.

**Still open.** If only one node has accepted a creation and most of its holders are then removed, the repeated submission must complete that value, and the run fails with `record_lost`. It was never acknowledged.
Trusting the survivors would be wrong for a record whose holders were lost or removed by an earlier release, and the roster does not say when a holder was removed.

Take five holders, of which only B has accepted the value, while C, D and E are removed:

1. Nobody else has accepted it.
2. C, D and E have decided it while A and B were cut off, and have acknowledged the run and its cancel. They then lost their disks, rejoined with new ones, and were removed.

A and B store the same vote in both, and a roster in which the holders' disks are retired. Running the job would undo the cancel in the second, so the run fails with an explicit error. This is no proof that no fix exists: a removal could store that its node
had denied the run, or could decide the creation first. Neither was attempted.

`test_interrupted_submission_survives_the_removal_of_its_holders` is expected to fail.
