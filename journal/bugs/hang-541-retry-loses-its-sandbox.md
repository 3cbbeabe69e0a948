# One compute node without isolation makes a retry unsandboxed

**Found by** an independent review of the fixes of models, run by a model.

**Symptom.** With the sandboxed fleet absent, a drained node with `isolation = "none"` made the retry take that level, and the returning fleet never solved it.

**Cause.** The fix of [promise-153](promise-153-retry-reports-unreachable-cluster.md) counted only nodes with slots, and let any of them decide.

**Fix.** A retry keeps its level while any node has it, and changes it only to that of a storage node, as a submission would.

**Test.** `test_retry_keeps_the_isolation_of_an_absent_fleet`.
