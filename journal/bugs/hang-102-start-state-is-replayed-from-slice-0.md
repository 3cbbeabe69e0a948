# A complete run replays a lost start state from slice 0

**Open.** Found by a review of the checkpoints, run by a model.

**Symptom.** After both copies of a start state of a complete Parareal run are lost, a fetch or a removal waits for a replay of all earlier slices, without gangs.

**Cause.** A start state is a function of all earlier slices' iterations, and a complete run releases its checkpoints.

**Why only more storage helps.** The start state of slice n in sweep k is computed from those of slice n - 1 in the sweeps k and k - 1. The latter was never accepted, and is not stored. By induction the computation reaches back to slice 0,
and any other value has another digest than the certificate. The removal cannot skip the wait either: the leaving nodes may be the last that can recompute the state ([loss-37](loss-37-removal-beside-a-slice-without-copies.md)).

**Built and undone.** 4f3c17fe kept every 16th checkpoint of an unthinned run until its deletion. The replay of slice 63 then began at slice 48, and the simulator passed, also 2,500 seeds that kept every second checkpoint.
An independent test, run by a model, then found [hang-912](hang-912-lost-checkpoint-blocks-a-removal.md) and [promise-913](promise-913-checkpoints-exceed-kept-bytes.md).
The second needs no fault, while this bug needs two lost copies and costs only time.

**Not tried.** Checkpoints that a complete run drops once one of their blobs is lost, and keeps only below a share of its size. That would bound the replay of most runs, not of all.

**Test.** `test_start_state_of_a_complete_run_is_not_replayed_from_slice_0`, which is expected to fail. It corrupts only that state now. It used to crash two nodes, which also destroys early start states, so no fix could have passed it.
