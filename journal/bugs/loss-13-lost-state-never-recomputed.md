# loss-13: a state without a copy was never recomputed

**Found by** independent tests of storage and of histories, each run by a model. The documents had the first half as a limit.

**Symptom.** Beside 30 low-priority runs, the 10 ms solve of a lost output had not run after 90 s. Lost start states stayed
lost even on an idle cluster, with `degraded_slice_count` 0.

**Cause.** Repairs used only idle slots. Start states were regenerated only for a client, and then not stored.

**Fix.** The repair replays a start state like any other blob, and the status counts it. A repair task that has waited for 30
heartbeat intervals is *promoted*: it preempts all but urgent tasks, and may reclaim a gang's slot, until it has run for an eighth
of its age. That repeats whenever its age has doubled. A node promotes one task at a time, for an eighth of its time in all.

**Tried and failed.** A promotion until the task ends made the new run of `RepairPriorityTest` take 70 s instead of 39 s.

**Rejected without a trial.** Short time slices: a gang would lose a member 40 times for one solve of 211 s. The run's own
priority: a large loss would stop the night's runs, and a low-priority run would still starve.

**Cost.** While states are lost, runs lose an eighth of one slot on each node, and a solve on a busy cluster takes 8 to 16 times its duration. A lost start
state replays its run up to that slice.

**Tests.** `LostOutputIsRecomputedWhileOtherRunsUseAllSlots`, `StartStatesWithoutACopyAreReplayed` and
`StatusCountsALostStartState` of `RepairTest`.
