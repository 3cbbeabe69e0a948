# hang-41: one killed child process in a growth probe changed the work or failed the run

**Found by.** An independent test of the operator's tools and the model connectors, run by a model.

**Symptom.** Under random kills of a model's child processes, 3 of 19 runs counted one more step of work, and one failed with
`nondeterministic_model`. The failure needs a second computation of the slice, as after a node's pause. The fix's test showed a worse form: one failed
coarse solve in a screening let a run with a false growth bound complete, where it otherwise fails with `error_bound_contradicted`.

**Cause.** A probe takes a failed solve for the rejection of a perturbed state, and tries other signs. A screening gives up. Both returned a
success with other work, so `TaskRunner` did not repeat them as it does a [failed task](hang-20-late-mounts-and-killed-children.md).

**Fix.** The worker tells its daemon that the probe has ignored a failed model call, outside the stored `TaskResult`. `TaskRunner` ends that worker and repeats the probe. A model that really rejects
a perturbation may have the fault in the repetition, so a second result that has a failure and differs from the first is followed by a third execution.
Only the last result counts. Results without faults are unchanged, and so is the scheme's version.

**Rejected, without a trial.** Repeating the call within the probe misses a fault that lasts in the worker, and could take a rejecting model's probe beyond
`solve_timeout_s`. Not counting failed solves changes the work of stored runs, and still skips the check.

**Cost.** None if the probes succeed. Otherwise each such probe or screening runs twice and costs a worker's start. The first run of a two-value Python model on
two nodes, 16 slices, took 1.3 s instead of 0.9 s if its probes are rejected, and 1.8 s instead of 0.9 s if every screening is (one measurement each). Work and bound were equal.
The cost grows with the model's start time, since a model that rejects every screening starts about once per slice. An independent test of this fix, run by a model,
measured 48 s instead of 13 s with a start of 2 s (64 slices, 4 nodes, two measurements each), and 113 s instead of 42 s with a start of 10 s (32 slices, 8 nodes, one each).

**Limits.** See [wrong-29](wrong-29-transient-failure-taken-for-the-model.md).

**Tests.** `tests/models/test_probe_faults.py`.
