# A model that hung without its carried file failed the run

**Found by** an independent review of the fix of wrong-350, run by a model. It was never released.

**Symptom.** A right run failed with `worker_failure` after `solve_timeout_s`, in the launch from which the check had withheld a file.

**Cause.** Only the task had a timeout, so a hang was no result of the check.

**Fix.** A launch that the model may be unable to run ends once it has taken five times as long as the slice and two more seconds, and counts as failed. That includes the restarts on other days of wrong-252 and promise-322.

**Cost.** Such a hang takes that time once. A node that slows down fivefold within one task compares a slice needlessly, and counts other work than a second node would.

**Test.** `test_model_that_hangs_without_a_carried_file_completes`.
