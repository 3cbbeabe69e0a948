# A suspended local solve of a command model exceeds its timeout

**Found by** an independent review of the fixes of models, run by a model.

**Symptom.** After Ctrl-Z for longer than `solve_timeout_s`, `serial` failed although the command had ended in 0.5 s.

**Cause.** The fix of [hang-150](hang-150-local-commands-ignore-timeouts.md) gave a launch an absolute deadline.

**Fix.** The timer adds up the intervals between its checks, and omits those that are longer than their period.

**Test.** `test_suspension_does_not_count_for_a_command_model`.
