# On one machine, crashing runs block the queue

**Found by** an independent test of the fixes for fleets and disk space, run by a model.

**Symptom.** A healthy run behind runs that always crash stayed queued for 600 intervals per `max_started_runs` of them.

**Cause.** Since the fix of hang-172, such a run waits for a second machine before it fails, and counted as started meanwhile.

**Fix.** If other runs are queued, the holders return such a run to the queue, as a hold does, and store the disk IDs of the nodes on which it has failed. While no other node can solve it, it ranks below every priority.
It is started again when there is room, and then fails after its timeout. Clients see it as `running`, with a `stall_cause`.

**Failed attempt.** A start limit for each set of requirements. A healthy run of the same model still waited behind each batch.

**Rejected.** One timeout for each node: an undersized machine that is alone for 10 minutes would fail the whole queue. Leaving the stalled runs started, but uncounted: thousands would keep crashing beside the healthy ones.

**Cost.** One register version for each such run and machine, and its unsaved work. The crashing runs themselves still fail at `max_started_runs` per 10 minutes, and only once the queue has room.

**Tests.** `test_crashing_runs_block_no_run_of_their_model` and `test_crashing_runs_block_no_run_of_another_model`.
