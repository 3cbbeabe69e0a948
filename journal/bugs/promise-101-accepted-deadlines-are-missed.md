# promise-101: accepted deadlines are missed

**Found by** a reading of [the journal](../deadlines.md), by a model.

**Symptom.** Two nodes each accepted a deadline for which only one run had time. A run that got its deadline by `update` went before tighter ones until it was timed.
Once, 49 accepted runs were late on a host with a load average over 2,000.

**Causes.** Each node decided from its own listing, which lacks the runs that other nodes are submitting. `update` sampled the model for its verdict, and did not store the sample.

**Fix.** Before a node accepts a deadline, it sends the job as a claim to the first two live storage nodes. The first, or else the second, answers with the earlier claims which the sender's listing may lack, and the sender
judges again if there are any. Before it declines for one, it reads that run, which may have been cancelled.
`update` stores the sample in the run's control, since the job's hash identifies the run.

**Rejected.** A listing after each submission: it reads up to 320 records, and both runs could then be declined. Declining a deadline whose claim gets no answer: a brief fault would
then rank a feasible run behind the others for good.

**Cost.** Two calls per accepted deadline. It waits for 1 s if the first of those nodes has stopped and is not suspected yet.

**Open.** The claims need no quorum, so that no submission depends on one node: while both of them are silent but not yet suspected, two nodes can still both accept.
So they can if a creation takes over a second. No admission can foresee that other programs will take the host's cores; the run's status then shows a negative slack.

**Tests.** `tests/runs/test_deadline_claims.py` and `IndexEntryTest.SampleOfAnUpdateSetsTheNominalWork`. `tests/known_issues/test_deadline_admission.py` shows the silent nodes.
