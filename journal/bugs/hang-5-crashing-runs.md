# hang-5: a run whose model always crashes was retried forever

**Found by.** Two independent tests, of gangs and of limits, each run by a model.

**Symptom.** Of several crashing runs on 3 or 4 nodes, one stayed `running` without a `stall_cause`. So did a single
one whose `slots_per_solve` only two nodes had.

**Cause.** `confirm_slice_failure` waited for every live node with the model to try, but placement never chose a node
with a model fault or too few slots. The fault ended only with the run.

**Fix.** Slots are part of `is_equipped`, which both sides use. `find_slice_owner` falls back on nodes with a model
fault once the slice has killed the workers of its next owner, and such an owner solves without a gang. A slice that
returns to a node after worker deaths sets a `stall_cause`. Not counting faulty nodes was rejected: with one healthy
and one faulty node the run would still never end, and a passing fault would fail a run that only that node can solve.

Once all nodes with enough slots had a model fault, submissions got 503. `can_solve` now ignores a fault if no other
node can solve the job.

A test of this fix found that a node with lasting local failures counted as untried forever. It no longer does once it has
declined the slice twice and has a model fault.

Another test found that two faulty nodes then failed a healthy run while its only healthy node restarted. Faulty nodes alone now
fail no run while another equipped node is absent, and beside them a healthy node must have declined the slice three times.

**Cost.** A node with a model fault can get a slice that has failed elsewhere.

**Test.** `test_every_run_of_a_crashing_model_fails`, on four layouts of slots.

**Open.** That rule makes crashing runs stall while an equipped node is absent, once they have made the other ones faulty.
Broken hosts beside an absent healthy one give exactly the same events, and those runs must complete when the node returns. No rule can
serve both, so the run stays `running` with a `stall_cause` that quotes the crash. `tests/known_issues/test_scheduling.py` shows it.

An independent test, run by a model, found the same stall while a live node lacks the disk space for the run's input. That node counts as untried.
It may regain space and be the only healthy one, as an absent node may, so no fix was attempted.

**Failed attempts.**

1. Failing the run after an absence of 10 minutes. The simulator's checker rejected that under guarantee 6.
2. Failing it after 60 s if, on two nodes, workers had died only in runs that no node had solved. An independent test of that change,
   run by a model, rebooted the healthy node beside two broken hosts. All six healthy runs that were submitted meanwhile failed,
   whereas 8fb0f03 completes them. Runs with saved slices failed too once another run was cancelled, because a node remembered only
   one run as evidence against itself. A visible stall is the lesser bug, so the change was reverted.
   `AbsentLargeNodeTest.NewRunsCompleteAfterALongAbsence` guards against such a timeout.
