# A drain failed active runs with version_changed

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** Nodes with another build of a plug-in were added, and the old ones drained. The last drain was refused, but the
active run had already failed.

**Cause.** `find_version_failure` ignored every node that needs replacement, which includes live draining nodes.

**Fix.** A live node with the run's version prevents the failure. The run stalls, with a `stall_cause`, until such a node is
resumed, and fails once all have stopped. There is no other cost.

**Test.** `ModelVersionsTest.DrainingNodeKeepsItsVersionUntilItStops`.
