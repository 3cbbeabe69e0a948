# The disk space claims of low-priority runs keep an urgent run off a node

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** An urgent run did not start beside a long low-priority solve on a cache of 7 states.

**Cause.** Since the fix of hang-406, a frontier keeps its claim until it is accepted, and every other run respected it.

**Fix.** A slice ignores the claims of the runs of a later rank.

**Cost.** Those runs may lose their unsaved states if the node then runs out of space.

**Test.** `test_urgent_run_does_not_wait_for_the_claims_of_lower_priorities`.
