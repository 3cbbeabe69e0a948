# A complete run replays a lost start state from slice 0

**Open.** Found by a review of the checkpoints, run by a model.

**Symptom.** After both copies of a start state of a complete Parareal run are lost, a fetch or a removal waits for a replay of all earlier slices, without gangs.

**Cause.** A start state is a function of all earlier slices' iterations, and a complete run releases its checkpoints.

**Rejected.** Keeping every 16th checkpoint until the run's deletion. Each has the blobs of all sweeps, which neither the reservation of disk space nor thinning covers, for a case that needs two lost copies and costs only time.

**Test.** `test_start_state_of_a_complete_run_is_not_replayed_from_slice_0`, which is expected to fail.

**Why only more storage helps.** The start state of slice n in sweep k is computed from those of slice n - 1 in the sweeps k and k - 1. The latter was never accepted, and a complete run stores no such state. By induction its computation reaches back to slice 0,
and any other value has another digest than the certificate. A checkpoint has up to 57 states, as [measured](../checkpoints.md#figures) for `reduced-chain`, so every 16th would nearly double what such a run keeps. That was not built.
The removal cannot skip the wait either: the leaving nodes may be the last that can recompute the state ([loss-37](loss-37-removal-beside-a-slice-without-copies.md)).
