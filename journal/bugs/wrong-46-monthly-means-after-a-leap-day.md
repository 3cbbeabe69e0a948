# Yearly slices gave wrong monthly means after a leap day

**Found by** an independent test of MITgcm, run by a model.

**Symptom.** With slices of 365 days, the first restart was on 1 January and passed the check. Later ones were on 30 or 31 December, and December's mean covered one day.

**Cause.** The check inferred all boundaries from one, which holds only for periods with a constant number of steps. That was a documented assumption.

**Fix.** The evidence of wrong-140 records for each series the greatest common divisor of the compared restarts, and the calendar periods that began at all of them. A slice whose start lacks one is compared.
A job without `start_date` has no calendar, so the evidence also has a signature of what a slice writes: the files' number and sizes, and the steps in their names. Equal slices keep it while they keep their phase. After its first change,
that slice and the next are compared. A continuation that is too short to test its start is refused inside a month if its `step_multiple` ends on the first of one.

**Rejected.** Comparing each new day of the year: every boundary of a job with 30-day slices would be one. Comparing only the slice whose signature changes: in a leap year, its start is still right and its end is not.

**Cost.** See wrong-140. Such a run now fails at the first wrong slice. No key aligns slices with leap years, so it needs a chain of runs.

The number and names of the files have a signature of their own, since sizes that vary for another reason, as after compression, had used up the two tests.

**What that left open.** A dependence that changes neither a name, a size nor a layout, at no declared calendar period, is not seen.
No cheap check can see it. Take a model that adds 1 in a launch that starts at step S, and a right one that adds 1 whenever it leaves step S. They write equal bytes in every launch but one that crosses S.
So each boundary needs such a launch, from an earlier restart. A task has only its own start state, so that takes four times the work, or twice with one launch of the whole run.
That launch was tried (wrong-321), and failed valid models (promise-352) and reported wrong slices first (wrong-423). A short continuation's start cannot be crossed at all, since no earlier state is at hand.

**Test.** `RestartEvidenceTest.FindsTheRestartAfterALeapDay`, with and without `start_date`, and the random runs beside it.

## Every restart

**Symptom.** A model whose sea ice forms late, and is not in its restart file, completed with a wrong state: no name, size or layout changed.

**Fix.** Each task launches the next slice from its own end state, then both slices as one launch, and compares them. It needs no other stored state, and no rule on names, sizes or dates.
A difference fails that task (wrong-783). If those launches keep failing, as before a blow-up, the slice is reported, and the next task
compares the restart itself, from the run's start (hang-780). The task's work is a function of the job either way, since two copies of a task must report the same.

**Cost.** A run takes four times the model's work: see [the measurements](../../docs/performance.md#command-models). A model that cannot launch two slices at once, or whose forcing depends on the launch's start, now fails in its first two slices.
`model.check_every_restart = false` keeps the earlier rules for those, and for users who have verified their restarts. Runs of earlier model versions keep them too, since their certificates count the work.

**Rejected.**

- Passing the digest of the longer launch instead of launching the next slice, for three times the work: it helps only models whose files are equal in every byte, and needs a second path for the others.
- Crossing a restart by a few steps, for twice the work: it misses every mean that ends later.
- Passing a restart whose longer launch fails: that is no evidence.

## The remaining forms

**A value that the restart files omit, and that has no effect for a whole slice,** is in no launch of two slices. For any number of slices in a launch, a longer delay escapes it, so only one launch of the whole run has it.

That was built once more: the last task launched all steps, passed if the model could not, and compared the final states. It failed in three ways:

- It refused a model whose state was wrong from step 16 of 20, but only after the wrong slices had been reported.
- If the value changed only that step's output, the run still completed with it. The last task has no earlier outputs, and would have to repeat all slices too.
- A right job of 30 slices with 4 MB of output each, which completes in a `TMPDIR` of 100 MB, failed in its last slice because that was full. A full disk is a node's fault, and cannot count as a pass.

One launch of the whole run also needs a node that stays up for all of it, which slices exist to avoid.

**A dependence on the restart at a continuation's start alone** needs a launch that crosses that step, from the start of the predecessor's last slice. Either task would need a new stored field:

- The continuation's record has only the final state. It would need the earlier one, which thinning may have released, and the predecessor's job, since its own keys may differ. A slice directory has neither.
- The predecessor's last task could launch past its end, if the forcing exists. It cannot fail for a difference, since a run may end where the model cannot restart (`test_continuation_may_end_where_the_model_cannot_restart`).
  So it would have to store its verdict, and the last slice has no checkpoint to hold it, nor has `slice.json` a field.

**With `check_every_restart = false`,** the argument under "What that left open" applies: only the launch that the key declines shows it.

**Test.** `tests/models/test_every_restart.py`, and `RestartEvidenceTest.FindsEachInexactRestartEvenIfItsFirstComparisonFails`. The expected failure is in `tests/known_issues/test_unchecked_assumptions.py`.
