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

**Several stopped nodes.** While both of those nodes were silent but not yet suspected, two nodes still both accepted. The claim now goes to all other storage nodes in that case, and the first of them
in the roster's order that answers counts. Submissions 1.2 s apart then showed a second cause: the listing took over its 1 s, so a node without an earlier one knew neither runs nor slots,
and accepted the deadline unchecked. If its latest listing is over 8 s old, and so older than the claims, it now waits up to 4 s for the new one.

**Cost.** Two calls per accepted deadline. Just after a storage node has stopped, a submission with a deadline takes 2 to 4 s.

**Open.** No admission can foresee that other programs will take the host's cores; the run's status then shows a negative slack.
By reading, a node whose listing takes over 4 s, or which cannot read a listed run's job within 1 s, still judges without those runs.
That was not reproduced. Closing it means declining or refusing deadlines during faults, as rejected above. A slow creation is [promise-1156](promise-1156-slow-creation-hides-a-claim.md).

**Tests.** `tests/runs/test_deadline_claims.py` and `IndexEntryTest.SampleOfAnUpdateSetsTheNominalWork`.
