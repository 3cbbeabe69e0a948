# The queue's order is wrong for a late retry, a further owner or a wrong clock

**Found by** independent tests of the queue and of recorded histories, each run by a model.

**Symptom.** A retry whose deadline had passed went first. A 33rd owner's run started after 160 of 192 others. A run that a node with a fast clock had accepted started last.

**Cause.** A retry copied the old verdict on its deadline. Only unfinished runs counted as an owner's turns, and ties went to the earlier wall time.

**Fix.** A retry's deadline is judged like a submission's. A queued run stores a round, one after its owner's last or else the current one, which breaks ties between owners.
It also stores an offset that puts its time after that of every queued run in the accepting node's catalog.

[promise-591](promise-591-cancelled-runs-cost-turns.md) has since replaced the rounds.

**Rejected.** Remembering each owner's latest start in memory: nodes would disagree after a restart, and each would start its own choice.

**Limit.** The continuations that a retry requeues keep their verdicts, unless their deadlines have passed. With a wrong clock, two submissions within the gossip's delay can still swap.

**Tests.** `tests/cluster/test_queue_order.py`.
