# `delete --state` deletes complete runs

**Found by** an independent test of the queue, run by a model.

**Symptom.** `delete --state queued` of 1,400 runs deleted 132 that had completed meanwhile, and exited with 0. With 3 of 7 nodes cut off, `delete --state held`
took the minority's old list, and deleted a run that had been complete for 15 s.

**Cause.** The selectors were applied once, and the change named only the run. A minority could answer a list if it met every quorum of a creation, although it
misses later changes.

**Fix.** Cancel, delete and update carry `expected_states`, and `apply_run_request` checks them in the register's change, so the check and the change are one Paxos
decision. The command sends its `--state`; Python and HTTP have `expected_state`. A list that takes a state from the catalog needs a majority: one that is brief, selects by state or has several pages.

**Rejected.** A majority for every list failed two simulator tests, in which half of the nodes serve all records, and so can list them correctly. Comparing the status that the client reads before the change leaves a window, which a paused node makes arbitrarily long. Skipping such a run
silently would hide that `cancel --state queued` has left runs running, so it is an error for that run.

**Cost.** 3 of 7 nodes, and the like, no longer answer such a list. These endpoints refuse an unknown query parameter, so that a misspelt condition deletes nothing.

**Test.** `tests/runs/test_run_selection.py`, `RegisterChangesTest.RunInAnUnexpectedStateStaysUnchanged`.
