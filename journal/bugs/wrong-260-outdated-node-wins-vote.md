# An outdated node wins the vote if the others cannot bundle the model

**Found by** an independent review of the fixes of jobs and models, run by a model.

**Symptom.** Two of three nodes had a new registered model without one of its libraries. The third ran its old model.

**Cause.** Since the fix of wrong-154, any error of the environment gave an empty vote, which removed the voter from the count. One of one was a majority.

**Fix.** Only a dead node leaves the count. A node that registers the name and cannot bundle it counts against every version.

**Rejected.** Voting on the source alone after an error, which misses a changed library or setting again.

**Cost.** A name is refused while half of the nodes that register it cannot bundle it, and for up to 2 s after they remove it.

**Test.** `test_node_that_cannot_bundle_the_model_still_counts_in_the_vote` in `tests/models/test_registered_models.py`.
