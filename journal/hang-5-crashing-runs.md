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

**An absent node.** That rule made crashing runs stall once they had made every live node with enough slots faulty. A fault is now
*inconclusive* if workers have died only in runs that no node has solved, or that have failed or been cancelled since. Deaths on two
nodes without a conclusive fault, with three declines each, fail the run once the other equipped nodes have been absent for 60 s.
The cost: if two hosts are broken, no run has shown that yet, and the only healthy one is absent for longer, new runs fail with
`worker_failure`. A single such run did so before. The tests are `AbsentLargeNodeTest` and
`test_crashing_wide_runs_fail_while_a_large_node_is_down`.

**Open.** A crashing run still stalls while only one equipped node is present, or while the present ones have conclusive faults.
We tried to fail it after an absence of 10 minutes. The simulator's checker rejected that under guarantee 6, and rightly: a broken host
beside an absent healthy one gives exactly the same events, and that run must complete when the node returns. No rule can serve
both, so the run stays `running` with a `stall_cause` that quotes the crash. `tests/known_issues/test_scheduling.py` shows it.
