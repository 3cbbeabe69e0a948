# Yearly slices gave wrong monthly means after a leap day

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** With slices of 365 days, the first restart was on 1 January and passed the check. Later ones were on 30 or 31 December, and December's mean covered one day.

**Cause.** The check inferred all boundaries from one, which holds only for periods with a constant number of steps. That was a documented assumption.

**Fix.** The evidence of wrong-140 records for each series the greatest common divisor of the compared restarts, and the calendar periods that began at all of them. A slice whose start lacks one is compared.
A job without `start_date` has no calendar, so the evidence also has a signature of what a slice writes: the files' number and sizes, and the steps in their names. Equal slices keep it while they keep their phase. After its first change,
that slice and the next are compared. A continuation that is too short to test its start is refused inside a month if its `step_multiple` ends on the first of one.

**Rejected.** Comparing each new day of the year: every boundary of a job with 30-day slices would be one. Comparing only the slice whose signature changes: in a leap year, its start is still right and its end is not.

**Cost.** See wrong-140. Such a run now fails at the first wrong slice. No key aligns slices with leap years, so it needs a chain of runs.

**Remaining assumption.** A dependence that changes neither a name, a size nor a layout, at no declared calendar period, is not seen. The signature is tested twice for each series, so a size that varies for another reason uses up those tests.

**Test.** `RestartEvidenceTest.FindsTheRestartAfterALeapDay`, with and without `start_date`, and the random runs beside it.
