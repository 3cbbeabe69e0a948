# One killed launch changed a certificate's work

**Found by** an independent test of a cluster under faults, run by a model. It was never released.

**Symptom.** After one SIGKILL, a continuation's first slice had a `work` of 44 instead of 36. If another node solved it too, a correct run failed with `nondeterministic_model` and lost its bounds.

**Cause.** A failed probe made the check choose other launches, and all were counted.

**Fix.** That of [wrong-1000](wrong-1000-killed-probe-passes-a-check.md). A probe counts once, however often it is tried, so the work without faults is unchanged.

**Test.** `SplitCheckTest.PassingFailureChangesNeitherTheVerdictNorTheWork`.
