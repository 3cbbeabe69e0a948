# A complete run replays a lost start state from slice 0

**Found by** a review of the checkpoints, run by a model.

**Symptom.** After both copies of a start state of a complete Parareal run were lost, a fetch or a removal waited for a replay of all earlier slices, without gangs.

**Cause.** A start state is a function of all earlier slices' iterations, and a complete run released its checkpoints.

**Fix.** Every 16th checkpoint stays until the run's deletion, as those of a failed run already did. A replay then covers at most 16 slices, unless that checkpoint is lost too.

**Cost.** Disk space, which `kept_bytes` now includes. By the [measured sizes](../checkpoints.md#figures), that is about 0.1 to 0.4 more states per slice, and 3.3 with `reduced-chain`, beside the 4 saved ones.
Repairs and drains cover those blobs. A replaced copy of one stays until the run is deleted.

**Tests.** `RepairTest.LastStartStateOfACompleteRunIsReplayedFromTheLastPermanentCheckpoint`. The former expected failure crashed two nodes, which also destroys early start states, whose replay must begin at slice 0.
`LongRunResumeTest` and the simulator's check for leaks now expect these checkpoints until the deletion.
The seeds have at most 14 slices, so 2,500 of them were run once with every second checkpoint permanent, and passed.

## What remains

A run with `keep_every_slices` still releases them, since its owner has chosen space over recomputation. So have the complete runs of earlier releases, and a run whose checkpoints would not fit its record keeps none.

Only more storage would help those. The start state of slice n in sweep k is computed from those of slice n - 1 in the sweeps k and k - 1. The latter was never accepted, and is not stored. By induction the computation reaches back to slice 0,
and any other value has another digest than the certificate. The removal cannot skip the wait either: the leaving nodes may be the last that can recompute the state ([loss-37](loss-37-removal-beside-a-slice-without-copies.md)).

`test_start_state_of_a_thinned_run_is_not_replayed_from_slice_0` is expected to fail.
