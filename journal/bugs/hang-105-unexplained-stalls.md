# hang-105: two stalls without an explanation

**Found by** a test with a stream of tiny runs, and by [a simulated night](../churn-nights.md#findings).

**Symptom.** Some tiny runs were reported to stall. After a burst of losses on 1,000 simulated nodes, one Parareal run ended 145 s after the other 39, on an idle fleet.

**Attempt.** [1,200 tiny runs](../run-queue.md#not-reproduced) from 12 clients on five slots took at most 2.4 s each. The night has not been traced.

**Open,** without a test. The causes are unknown.
