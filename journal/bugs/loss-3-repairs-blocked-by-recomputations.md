# loss-3: eight recomputations blocked all repairs of a run

**Found by** independent tests of storage and of the operator's tools, each run by a model.

**Symptom.** After two of five nodes died on a busy cluster, 37 of 128 outputs kept one copy. One more lost disk lost 19 of them.

**Cause.** `RecordRepair` ran eight slices at a time, in slice order, and a slice that waited for a slot or a model kept its entry.

**Fix.** The unit of repair is one blob, which is committed alone. Copies, solves and replays have separate limits, and a repair
changes its kind when its sources change. A copy that keeps failing, such as one from an unreadable source, is postponed behind the
untried ones. It keeps its failure count, so each turn is twice as long and reaches further nodes. A recomputation that is
refused as impossible is retried after a quarter of its age, and at most 600 heartbeat intervals.

**Rejected without a trial.** Two limits only: a replay that no node can run after an upgrade would block the solves that can.

**Cost.** Up to three revisions of a slice instead of one. A run with a blob that cannot be recomputed keeps its ticks.

**Test.** `RepairTest.SurvivingCopiesAreCopiedWhileRecomputationsCannotRun`, which reads only the disks.
