# Transient worker deaths put a run behind the whole queue

**Found by** an independent test of the fix of hang-281, run by a model.

**Symptom.** After two killed workers, an urgent run waited for all low-priority runs. It still ranked last after it had saved further slices.

**Cause.** The first decline returned the run to the queue, and nothing withdrew that.

**Fix.** It takes four declines of a slice, which are eight deaths. A node withdraws its sole failure when it accepts the slice, and the run then has its own rank again.

**Limit.** After eight transient deaths, the run still waits until the other queued runs have started or a machine joins.

**Test.** `test_run_that_has_recovered_from_worker_deaths_regains_its_priority`.
