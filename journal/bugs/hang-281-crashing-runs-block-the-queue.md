# On one machine, crashing runs block the queue

**Found by** an independent test of the fixes for fleets and disk space, run by a model.

**Symptom.** A healthy run behind runs that always crash stayed queued for 600 intervals per `max_started_runs` of them.

**Cause.** Since the fix of hang-172, such a run waits for a second machine before it fails, and counted as started meanwhile.

**Fix, in part.** While a run waits so, all runs with its requirements (model, CPU class, slots, memory and state size) have a start limit of their own. Other runs start at once.

**Open.** A healthy run with the same requirements still waits behind each batch. The queue cannot tell crashing members from a machine that is too small for all of them.

**Rejected.** One timeout for each node, or starting every run: an undersized machine that is alone for 10 minutes would fail the whole queue, which is worse than a delay.
A node also lists only 64 declines, so further timeouts would not run concurrently.

**Cost.** Each set of failing requirements can exceed `max_started_runs` by that many runs.

**Tests.** `test_crashing_runs_block_no_run_of_another_model` in `tests/cluster/test_single_machine_fleet.py`; the open form is in `tests/known_issues/test_small_fleets.py`.
