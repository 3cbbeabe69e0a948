# A refused batch was submitted in part

**Found by** an independent test of the clients, run by a model. `submit` created the valid runs of a batch with a state of
unknown error, too many `slots_per_solve` or a file name in Latin-1. After SIGTERM it printed no request ID, although runs existed.

**Cause.** For an installed model, the client skipped the checks that only a node made. The name raised an exception when it was
serialized. The request ID was printed only for an unreachable cluster.

**Fix.** Before it submits, the client checks each job's bound and the batch's total storage, and has a node validate one job of
each plug-in and slot count. If a check fails, it repeats them without the jobs whose request IDs have runs. Invalid bytes of a
file name become U+FFFD. The request ID is printed after an interrupt, and after any error that follows an acknowledged run.

**Rejected.** Validating every job on a node would upload each member's state and create its model twice.

**Cost.** One request per batch, and one more validation per plug-in.

**Limits.** The limit of active runs, or space that other runs had reserved, refused a batch's later jobs. The cluster's status now has both
numbers, and the client checks them first.

**What remains.** A batch is not a transaction, so a concurrent submission can take the capacity after that check. The printed request ID then
completes the batch. Deleting its first runs instead was rejected, because a deleted run's request ID cannot be used again.

No safe fix exists without a transaction over the records of all its runs. A run is acknowledged, and may start, before the next is refused. Any undo can itself be interrupted,
and with `--request-id` it could delete a run that a concurrent repetition has just reported. Waiting for capacity instead can last as long as the other runs. This was argued, not built.

**Test.** `tests/cli/test_batch_submission.py`.

**A later form.** An independent test of the fixes, run by a model, inserted a job into a batch and reused its request ID. The batch was refused,
but its last job got a second run. With `--request-id`, the client now looks up each job's ID, and first submits those that have or had a run.
The lookups end with the first that the cluster cannot answer, because they may need more nodes than a submission.

## What a fix of the rest needs

| Form | Needs |
|---|---|
| A concurrent submission takes the capacity | One record for the batch, which reserves its runs and space and is decided before any run starts. That is a new stored format. Each node now admits from its own view. |
| A lookup fails, and the request ID belongs to other jobs | The same record, with a digest of all jobs, so that one comparison refuses a changed batch. Refusing after any failed lookup would stop batches whose submissions succeed. |
| `run` omits the jobs after a refused one | Either of those, or that it goes on after a refusal, which `docs/cli.md` now excludes. |
