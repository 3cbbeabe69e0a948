# `wait --ensemble` succeeded although members were missing

**Found by** an independent test of the clients, run by a model.

**Symptom.** After an interrupted `submit`, 12 of 200 members existed, and `wait` exited with 0.

**Cause.** It waited for the runs that the selector listed, and never read `member_count`.

**Fix.** If the selector names a whole ensemble, `wait` counts the missing members first. It still waits for the others, and then exits with 1.

**Cost.** Two more brief lists. A member that has expired is missing too, as in `list --ensembles`.

**Test.** `test_wait_fails_for_an_ensemble_that_lacks_a_member`.
