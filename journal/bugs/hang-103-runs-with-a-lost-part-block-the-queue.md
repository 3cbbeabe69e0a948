# Runs with a lost part block the queue

**Found by** an independent test of fleets, run by a model.

**Symptom.** 32 runs that waited for a lost part of their data set kept a healthy run queued beside four idle slots, with a demand of 33.

**Cause.** Only a run's holders knew of the wait.

**Fix.** The acting holder publishes it in the summary (`awaits_lost_part`). Such a run counts against no limit and has no demand. With 32 of them on one data set, its queued runs wait too;
otherwise a whole ensemble would start and stall.

**Rejected.** A demand of 0 when all runs wait. Only a task reports that the part is still lost, so the fleet would leave and return in turn. One solve's slots remain.

**Cost.** Two register versions for each such wait. After the import is repeated, the started runs exceed the limit by the stalled ones.

**Test.** `test_run_with_a_lost_part_lets_the_next_one_pass`.
