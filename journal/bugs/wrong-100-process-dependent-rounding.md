# A model whose rounding differs between processes completes with different bits

**Found by** an independent test of earlier leads, run by a model.

**Symptom.** With two orders of a sum that round differently only in some steps, 24 of 24 equal runs completed. With a difference in every step, 6 of 43 did.

**Cause.** The [repeated sample](../cpu-classes-and-samples.md#the-sample) had 2 to 4 pairs of processes, and 3 to 16 steps.

**Attempt.** The sample's second task now solves on, in calls of doubling length up to the end of its slice, and repeats those calls in up to seven new processes. It has a time budget: a thousandth of the run's
serial time, from 0.5 to 5 s, and at most a tenth of `solve_timeout_s`. A cheap model, whose few operations round equally in most steps, thus gets many steps. For a repeatable model the task's result does not depend on the budget.

Each process of these models chooses one of two roundings, which differ in one step. The runs had 3 local nodes on a host with a load of about 85 on 32 cores.

| Model | Runs that fail, 0.5.0 | Now | Median time of a correct run, 0.5.0 | Now |
|---|---|---|---|---|
| C, 2,000 steps in 2 slices, step 777 | 0 of 12 | 11 of 12 | 0.54 s | 0.94 s |
| Python, the same | 0 of 12 | 0 of 12 | 0.99 s | 1.38 s |
| Python, 6 million steps of 1 ms, step 100; until the first slice is saved | 0 of 12 | 12 of 12 | Not measured | Not measured |

In the second row, the smallest budget leaves too little time for a new Python process on such a host.

**Cost.** At most 20 s of one slot per run, and 2 s for a model with tiles, whose gang a sample may suspend. That is 0.02% of a run of 30 hours (calculated). A tiny run ends about 0.4 s later.

The repetitions first wrote to the run's log, where they displaced the output of its solves; `test_log_of_a_failed_run_is_bounded_and_ends_with_the_cause` showed that. Their output is now discarded.

**Rejected.** Repeating a whole slice regardless of its time: beside a gang of 8 with 16 slices it adds 50%, and one pair of processes misses half of such models. Fixing the clock and the random numbers of the sandbox: FFTW
reads the CPU's cycle counter, and timeouts inside a model would stop working.

**Why it stays open.** The model is a black box. A difference in a step that is solved only once is seen by nobody, and solving every step n times still misses a choice that one process in n makes with a probability above 1/4, for n > 2.

**Tests.** `test_difference_in_one_later_step_fails_the_run`, and `test_difference_outside_the_sampled_slices_fails_the_run`, which is expected to fail.
