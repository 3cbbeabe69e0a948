# promise-100: W exceeds its prediction, and a fallback is slower than serial

**Found by** [a newcomer's trial](../newcomer-trial.md) and the [measurement of coarse CPU time](../coarse-cpu-time.md).

**Symptom.** The tutorial's regional study ends with W = 1.33, where `plan` predicts 1.05 and names a limit of 1.2. Without artificial cost, a run on `red-black-short` is slower than the serial solve.

**Causes.** With that forcing, the coarse solver's errors use up the tolerance at slice 13 of 36, which the prediction does not foresee. `red-black-short` is scalar code that takes about 17 times
the CPU time of its counted work, and the choice of a method for an unsplit model compares counted work.

**Open.** `test_documented_study_stays_within_the_work_limit` shows the first form, as an expected failure. No fix has been tried. Both results are within their tolerance, and another choice of method would change the bits of such jobs.
