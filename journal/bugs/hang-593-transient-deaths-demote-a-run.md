# Transient worker deaths put a run behind the whole queue

**Found by** an independent test of the fix of hang-281, run by a model.

**Symptom.** After two killed workers, an urgent run waited for all low-priority runs. It still ranked last after it had saved further slices.

**Cause.** The first decline returned the run to the queue, and nothing withdrew that.

**Fix.** It takes four declines of a slice, which are eight deaths. A node withdraws its sole failure when it accepts the slice, and the run then has its own rank again.

After eight transient deaths, the run still waited for the whole queue, since only another attempt can show that the deaths have ended. The failing runs now have a start limit of
their own, one per 32 started runs, to which `select_due_runs` applies their own priorities. A run that recovers leaves that limit to the next.

With that, two declines suffice again. At four, each crashing run kept its position for 20 to 30 s on a busy host, and `test_crashing_runs_block_no_run_of_their_model` sometimes exceeded its 60 s without any stall.

**Rejected.** A retry of each run after a doubling delay: a thousand crashing runs would fill the started positions several times over, as in hang-281.

**Cost.** On a fleet of one machine, a crashing run keeps killing workers beside the healthy runs until it fails. A run with transient deaths waits for earlier runs of its priority that always crash, for
up to 10 minutes each.

**Tests.** `QueueTest.DemotedUrgentRunResumesOnceItsWorkerDeathsHaveEnded` has the finder's limit of 6 s, in simulated time. `QueueTest.RunThatHasRecoveredFromWorkerDeathsRegainsItsPosition`
fails without the withdrawal alone. On real processes: `test_run_that_has_recovered_from_worker_deaths_regains_its_priority` and `test_urgent_run_resumes_once_its_worker_deaths_have_ended`.
