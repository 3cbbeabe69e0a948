# A node prepares the models of all waiting runs at once

**Found by** a benchmark of the secant method, and shown by an independent test of fleets, run by a model.

**Symptom.** With 32 waiting runs, a new node with one slot had up to 52 processes at once. 512 local nodes reached a load of 2,000.

**Cause.** Each slice started a worker as soon as it got a message.

**Fix.** A node starts no such worker while two per slot are still creating their models. A task starts its own worker if it finds none.

**Cost.** Beyond that limit, a model's creation does not overlap with the wait for its input.

**Test.** `test_node_prepares_few_of_the_waiting_models_at_once`.
