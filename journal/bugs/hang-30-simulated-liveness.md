# hang-30: two random fault schedules fail the liveness check

**Found by.** `parareal-simulate seeds --first 41000000 --count 20000`, at a15cdf0.

**Symptom.** In seed 41002295, a run stays degraded. In seed 41013786, a submit, cancel or delete is never answered.
No seed reported a safety violation.

## A hung node kept an ended run degraded

**Cause.** The workers of one of two nodes hung, and both copies of many states were corrupt. Repairs were never hedged, so each
replayed slice of that node waited for a slot behind the previous hung task, and then for its stall timeout. A decline of an
ended run's slice expires after 10 minutes, so the first slices returned to the hung node before the replay reached the last.

**Fix.** A repair is hedged once it counts as possibly hung: at the third expiry of its deadline, by its active time.

**Cost.** Such a hedge has the priority of an ordinary solve.

**Test.** `RepairTest.ReplayOfAnEndedRunFinishesDespiteAHungNode`.

## A request ID stayed unavailable

**Cause.** An undecided creation named a voter's disk that every roster had lost, or had never seen. A node retires only those
of its former disks that the roster knows, so this one was neither alive nor retired. Restarted voters waited for it in their
catch-up, and granted no vote.

**Fix.** A replica adds the disks that its register names to the roster's known disks, and their nodes retire them.

**Cost.** None.

**Test.** `RecordQuorumTest.VoterDiskThatNoRosterKnowsIsRetired`.

## One absent voter counted twice

**Found by** 2 of 8,000 further seeds, with the same symptom.

**Cause.** While a roster is unsettled, a creation asks both the former and the present disk of a node. The catch-up of a restarted voter
counted them as two missing votes, although no group has both.

**Fix.** Before the creation is decided, the catch-up counts nodes instead of disks. This has no cost.

**Test.** `RecordQuorumTest.TwoDisksOfAnAbsentVoterCountAsOneInACatchUp`.

## No voter was left

**Found by** another seed, with the same symptom.

**Cause.** A node kept a promise but lost its disk ID, and the other voters were removed. Its catch-up needed one surviving voter.

**Fix.** For an undecided creation it needs none. This has no cost.

**Test.** `RecordQuorumTest.InterruptedCreationWhoseVotersAreAllRetiredBlocksNoVote`.
