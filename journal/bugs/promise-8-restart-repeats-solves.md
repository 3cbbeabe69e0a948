# A restart of most nodes solved saved slices again

**Found by** an independent test with a history checker, run by a model. Up to 43 saved slices were solved again.

**Causes.** The simulator showed three, of which the last two replay a run from its first slice.

1. A restarted node trusted any nonzero progress, and any message resumed a slice without it.
2. A holder with an outdated record prompted its old frontier. The prompt counted as a demand for 10 s, even after the
   slice was known to be saved.
3. A node that had just returned was alive but still bypassed as late, so a substitute without its log replayed its slice.

**Fix.** For 30 s after its restart, a node runs no slice of a run until a majority of the holders has confirmed that run's
progress. It ignores earlier prompts, and takes over no saved slice from a late node. This replaces the dormant state of
restored slices.

**Cost.** One confirmation per run and restarted node. Without a majority, such a node idles for up to 30 s.

**Tests.** `StaggeredOutageTest.RestartedNodesAwaitConfirmedProgress` and `RestartTest.RestoredSliceRecreatesNoRetiredSlice`.

**Fixed with [checkpoints](../checkpoints.md).** A survivor took over slices that the majority had saved up to 5 s before the outage. We thought
that preventing this would stop all computation while a record is unavailable. It only needs a question to the live holders, without a
majority. `test_restarted_nodes_solve_no_saved_slice_again` tests it.

**Open.** A middle solve covers its segment in one task, and [real input](../segments.md) makes it costly.
With 16 slices per segment and half the fine solver's cost, its loss repeats the work of 8 fine solves (`tests/known_issues/test_lost_middle_solve.py`).
No fix has been built. Smaller tasks alone would not help, since their outputs are on the lost node too: every few slices, a state would have to go to a second node, which segments exist to avoid.
That would be a trade of speed alone: every fault-free run would pay for those transfers, and no result or saved slice is at risk without them.

**One crash replayed a whole run.** An independent test of scheduling, run by a model, submitted a wide run while only one
node could solve it, and killed that node after 24 saved slices. A second large node, which had returned meanwhile, solved all 24 again.
The placement is fixed at the submission, so one node had every slice log and its copy, and the replay began at the job's inputs.
The result is right, and 8fb0f03 does the same.

If only one node can solve a run, its placement now includes the equipped, active nodes that are down. The live node is their
substitute until they return, which costs takeovers (not measured). `test_crash_of_the_only_capable_node_solves_no_saved_slice_again` tests it.

A node that becomes capable only after the submission gets no slice until that crash, and now resumes from the last checkpoint.
