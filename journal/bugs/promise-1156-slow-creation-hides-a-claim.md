# promise-1156: a slow creation hides a deadline's claim

**Found by** an independent review of the fix of [promise-101](promise-101-accepted-deadlines-are-missed.md), run by a model.

**Symptom.** With two of five storage nodes paused, two nodes accepted deadlines of which only one fits, if the submissions were 2.2 to 2.8 s apart: in 8 of 26 trials.

**Cause,** by reading. A node asks only for the claims that are at most 1 s older than its listing. The first run's creation waited longer for a paused holder, so the run was in neither.

**Open.** No fix has been tried, for lack of time. Returning every claim whose run is not in the catalog yet is not enough: the claim of a refused submission would then decline feasible
deadlines for 10 s, and a verdict is final. The submitting node would have to withdraw or renew its claim.

**Test.** `test_deadline_counts_a_run_whose_creation_awaits_paused_holders`, an expected failure that showed it in 3 of 6 trials.
