# One killed launch let an inexact continuation pass

**Found by** an independent test of a cluster under faults, run by a model. It was never released.

**Symptom.** A continuation from inside an averaging month is refused. After one SIGKILL to a launch of its split check, it completed, and February's total covered 15 days.

**Cause.** Some launches of the checks are probes, which a valid model may be unable to run. Ten places took any single failure of the model, or of the reader of its files, for that inability.

**Fix.** `SplitCheckContext::run_launch` tries a probe three times. Before the third, it repeats the task's first launch, and if that fails too, the task fails and is repeated.
Only the error that it gives after all that is evidence about the model (`is_probe_failure`). Any other failure fails the task.

**Cost.** A probe that the model cannot run takes three launches and one more slice, which are not counted as work. If it hangs, it takes three timeouts. A fault that hits those three launches and spares the one between them still counts as the model's.

**Test.** `SplitCheckTest.PassingFailureChangesNeitherTheVerdictNorTheWork`.
