# promise-792: a started run that is held costs its owner no turn

**Found by** an independent review of the fix of [promise-591](promise-591-cancelled-runs-cost-turns.md), run by a model.

**Symptom.** With one started run at a time, and each held after its start, all runs of the first owner started before those of the second.

**Cause.** `OwnerTurns` counted only ended runs, and the order only started ones.

**Fix.** It also counts the runs that have returned to the queue.

**Test.** `QueueTest.StartedRunsThatAreHeldCountAsTurns`.
