# promise-30: a split run that hung on every node was shown as queued

**Found by** `StatusTest.RunThatHangsOnEveryNodeIsStalled`, when further messages changed its schedule.

**Symptom.** After 15 minutes without progress, the run had no `stall_cause`.

**Cause.** Hung tasks of later segments filled every slot, so no member of the frontier's gang started. The owner's own task was a hedge,
which needs an idle slot. The frontier thus waited for a slot, and such a wait is no stall.

**Fix.** That hedge becomes an ordinary task if the gang has no member and a task of the run may be hung on its node. Other runs pay nothing.

**Test.** The same.
