# A command run took the disk space that other runs had reserved

**Found by** an independent test of suspected bugs, run by a model.

**Symptom.** A command run with 320 MB of states filled both disks, and a held run that had reserved its space then stalled for good.

**Cause.** Admission counts no space for a command model, and its writes ignored all reservations.

**Fix.** A command run starts a slice only if two copies of its largest state fit into the storage nodes' free space, less what the runs of other models reserve. Otherwise it waits, with that cause.

**Rejected.** Reserving the whole run's space once its first slice shows a size: outputs and states vary, and the run is acknowledged by then.

**Cost.** A run keeps its whole reservation until it ends, so a command run may wait although both would have fitted. Slices that are running, and the outputs of one, can pass the limit.

**Still open.** If only command runs have started, they ignore the reservations of the queued runs, which may be waiting for their end. Closing that needs the queue to pass over command runs that wait.

**Test.** `test_command_run_waits_for_the_space_that_another_run_has_reserved`, and an expected failure in `tests/known_issues/test_reserved_space.py`.
