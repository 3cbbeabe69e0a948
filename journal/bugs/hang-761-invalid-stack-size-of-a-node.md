# One node's invalid `PARAREAL_STACK_MIB` fails command runs

**Found by** an independent test of the fix of [hang-140](hang-140-inherited-stack-limit.md), run by a model. It was never released.

**Symptom.** With `1G` on one of three nodes, 5 of 6 command runs failed.

**Cause.** The node read its variable at each launch, and reported it like an invalid variable of the job.

**Fix.** `check_isolation` reads it when the node starts. Such a node logs the cause and runs only the built-in model, as one without a sandbox does.

Conversely, an invalid value in a plug-in's bundle counted as a fault of each node, so `submit` retried for 30 s. It now refuses the job.

**Tests.** `test_node_with_an_invalid_stack_size_solves_no_model` and `test_bundle_with_an_invalid_stack_size_is_refused`.
