# A complete run replays a lost start state from slice 0

**Open.** Found by a review of the checkpoints, run by a model.

**Symptom.** After both copies of a start state of a complete Parareal run are lost, a fetch or a removal waits for a replay of all earlier slices, without gangs.

**Cause.** A start state is a function of all earlier slices' iterations, and a complete run releases its checkpoints.

**Rejected.** Keeping every 16th checkpoint until the run's deletion. Each has the blobs of all sweeps, which neither the reservation of disk space nor thinning covers, for a case that needs two lost copies and costs only time.

**Test.** `test_start_state_of_a_complete_run_is_not_replayed_from_slice_0`, which is expected to fail.
