# hang-793: used space stays reserved for snapshots, and at a submission

**Found by** an independent review of the fix of [hang-564](hang-564-used-reservation-stalls-command-runs.md), run by a model.

**Symptom.** Beside a held run that had saved 22 of 28 slices with snapshots, a tiny command run still waited. A job that was submitted only then was refused, with 92 MiB free and 24 MiB still to be written.

**Causes.** The lowered reservation omitted only the saved slices' states. Reservations were lowered only while a command run had started.

**Fix.** The reservation also omits the saved slices' diagnostics, at their real sizes, their checkpoints and iterates, and the states that a thinned run has kept.

It is now lowered whenever its used part exceeds the run's share of a 32nd of the unreserved space, so a night with ample space decides no further register version.
Only the slices count that were already saved at the previous check, 3 intervals earlier. Admission compares the reservations with samples of the free space that are up to 2 intervals old,
and would otherwise count the latest slices neither as used nor as reserved.

**Trial.** On three tmpfs disks of 132 MiB, jobs of random sizes were submitted ten times per second until nothing fitted. All admitted runs completed in 10 of 11 trials, and before the fix in 7 of 9.
In the others, the last run waited for space in a second failure domain, which is the limit of [hang-443](hang-443-runs-without-space-for-a-copy.md).

**Cost.** While space is scarce, a register version per run and 3 intervals. With over 300 started runs the period grows, so that the cluster has at most 100 of them per interval.

**Open.** Up to a 32nd of the unreserved space, and what was saved in the last two periods, is still counted twice. A job that is submitted at once after a fast run's writes can thus
still be refused, as `tests/known_issues/test_used_reservation.py` shows. Without that lag, admission could take the same space twice; a fix needs samples that name the slices which they reflect.

**Tests.** `test_tiny_command_run_completes_beside_a_run_that_has_used_its_reservation[snapshots]`, `test_tiny_job_is_admitted_beside_a_run_that_has_used_its_reservation`
and `StateSpaceTest.AdmissionCountsUsedSpaceOnceAndEveryAdmittedRunCompletes`.
