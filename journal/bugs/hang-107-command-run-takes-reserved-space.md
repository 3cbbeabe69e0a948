# A command run took the disk space that other runs had reserved

**Found by** an independent test of suspected bugs, run by a model.

**Symptom.** A command run with 320 MB of states filled both disks, and a held run that had reserved its space then stalled for good.

**Cause.** Admission counts no space for a command model, and its writes ignored all reservations.

**Fix.** A command run starts a slice only if two copies of its largest state fit into the storage nodes' free space, less what the runs of other models reserve. Otherwise it waits, with that cause.
While the largest possible state would not fit, the queue also starts the other runs as if no command run had started, so that neither waits for the other.

**Rejected.** Reserving the whole run's space once its first slice shows a size: outputs and states vary, and the run is acknowledged by then.

**Cost.** A run keeps its whole reservation until it ends, so a command run may wait although both would have fitted. Slices that are running, and the outputs of one, can pass the limit. Twice as many runs may then be started.

**Test.** `test_command_run_waits_for_the_space_that_another_run_has_reserved`, `test_command_run_does_not_keep_the_run_queued_for_which_it_waits`.
