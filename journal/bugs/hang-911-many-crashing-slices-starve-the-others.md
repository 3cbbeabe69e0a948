# hang-911: many crashing slices still starve the runs of a lower priority

**Found by** an independent review of the fix of [hang-797](hang-797-crashing-urgent-run-starves-the-others.md), run by a model.

**Symptom.** On a fleet's only slot, 5 runs of 1 s completed in 150 s beside an urgent `textbook` run of 16 slices that crash, and 8 beside six urgent sequential ones. Beside one of those, 82 did.

**Cause,** by reading. The pause applies to each slice, so five or more crashing slices fill a slot. Each run also needs two declines of one slice before it is demoted.

**Open.** It is a cost of the fix of [hang-593](hang-593-transient-deaths-demote-a-run.md), before which a demoted run stayed queued. No fix has been tried. The pause would have to cover all of a node's demoted runs.

**Test.** `test_crashing_urgent_run_that_iterates_leaves_the_slot_to_other_runs`, an expected failure.
