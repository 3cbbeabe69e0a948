# hang-1117: an urgent run that always crashes keeps the only slot from a started run

**Found by** an independent review of the fix of [hang-911](hang-911-many-crashing-slices-starve-the-others.md), run by a model.

**Symptom.** With nothing queued, a healthy run had 2% of a fleet's only slot for the 600 intervals until the urgent one failed. 0.5.0 fails that at once, which was hang-172.

**Cause.** Only a demoted run paused, and the queue demotes a run only for the sake of queued ones.

**Fix.** A run also pauses after a death if its declines would have it demoted, and a task of a later rank waits on the node. The healthy run then had 70% of the slot.

**Cost.** As in hang-911, the run fails up to two pauses later.

**Open.** A pause lasts at most 60 intervals, so runs whose attempts add up to more than that still fill the slot: beside eight with attempts of 12 intervals, the healthy run saved nothing.
A higher limit would delay their failure, and the recovery from transient deaths, by as much. No other fix was tried, for lack of time; the queue could demote runs for started ones too.

**Tests.** `QueueTest.CrashingUrgentRunLeavesMostAttemptsToAStartedRun`; `test_many_crashing_urgent_runs_leave_the_slot_to_a_started_run` is an expected failure.
