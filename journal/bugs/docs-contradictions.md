# The documents contradicted each other

**Found by** a list of the documents' promises at 0.5.0, made by a model.

| Contradiction | Resolution |
|---|---|
| Disproved slices could be retried or continued | The product keeps the stronger promise (wrong-151). |
| Wall clocks cannot prolong a retention | The sentence was wrong. A wrong clock may only delay a deletion, which is the safe side. |
| Nothing is assumed of a coarse solver | That holds for its values, and so for the result. It can still fail a run (promise-108). |
| A new `coarse_version` fails unfinished runs | The sentence was wrong since runs keep their bundles. |
| Guarantee 6 omitted the loss of an input and a refused continuation | No run can complete then, so both are named. |
| A deleted run never returns, but a recovery can undo a deletion | A recovery cannot know what its disks lack. The guarantees say so. |
| A complete data set has two copies, or one live one | Both held; the state's definition has both. |
| Memory does not grow with the runs | The sentence was wrong: the index of the runs is in memory. |
| A lost machine costs a gang 6 s or 40 s | The first is its detection. |
| Runs start by deadline or by slack | The queue's page lacked the exception for long runs. |
| Every request is safe to repeat, but a revocation only by ID | The product keeps the stronger promise (loss-163, security-160). |

Equal bits on any cluster (wrong-180), the reservation of a command run (hang-107), and promise-8, 13 and 16 have their own files.
