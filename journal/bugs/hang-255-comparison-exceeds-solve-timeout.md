# A late comparison exceeded `solve_timeout_s`

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** With a timeout of 10 slices, a correct run failed at slice 13, as did an unfinished run of 0.5.0 after the upgrade.

**Cause.** The N + 2 slices of a comparison (wrong-140) ran under the timeout of one solve.

**Fix.** The worker announces each launch with the number of slices that it covers, and the daemon restarts the task's timer with that many timeouts.

**Rejected.** A timeout of N + 5 slices for each task: an endless launch would hold its slot that long.

**Cost.** One message to the daemon for each launch.

**Test.** `test_solve_timeout_applies_to_each_launch`, `test_solve_timeout_ends_a_long_launch`.
