# hang-23: three rare stalls whose causes had not been found

**Found by** a reading of the journal, by a model.

## The oscillating grant

**Symptom.** A leader [recruited and released one member in turn](../lasting-faults.md#further-seeds).

**Cause.** A random search found no cycle in 5,000 ledgers if all gangs take their grants. It found some if only one does, as while the
others finish their tasks. A held slot raises its run's slot count, by the holder's advantage. The sizes of the run's gangs were derived
from that count and rounded up, so the earlier gangs could then need more than the added slot, and the holder lost its grant.

**Fix.** The sizes follow the count that the run would get if no slot were held. The cost is a second apportionment per allocation.

**Test.** `SlotAllocationTest.GrantOfAGangThatFollowsItAloneDoesNotOscillate`, which failed at the 2,798th of its 50,000 ledgers.
We cannot replay the original seeds, so we have not shown that they had this cause.

## The missed SIGCONT

**Symptom.** A model's child [stayed stopped](../workers.md#a-child-that-stayed-stopped) after a preemption.

**Cause.** A program that forks in a loop, and whose group gets SIGSTOP and then SIGCONT, left its child stopped in 353 of 1,968 cycles.
With SIGCONT blocked, it did in 0 of 13,519. This fits how Linux treats a signal to a group during `fork`: it is queued for the child,
unless the parent ignores it, which is the default for SIGCONT.

**Fix.** Workers start with SIGCONT blocked, which still resumes them. The signal is still repeated, for programs that reset their mask.
A model that handles SIGCONT must now unblock it.

**Test.** `TaskRunnerTest.OneSigcontResumesAChildThatIsBeingForked`.

## The silent leader (open)

A leader was [silent for 6 s](../one-run.md#what-the-first-trials-found) while it opened over a hundred links through tunnels between
virtual machines. We looked for a blocking call in its connection set-up, and name resolution is asynchronous. Its core was mostly idle,
which points to the tunnels. One host has none, so no test shows it. The limit of 32 new members per task stays.
