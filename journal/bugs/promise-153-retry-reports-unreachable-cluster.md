# `retry` reports an unreachable cluster

**Found by** independent tests of job keys and of the operator's tools, run by models.

**Symptom.** For a run of 0.4.0 without a bundle, or after the nodes had changed `isolation`, `retry` waited for its timeout and exited with 3.

**Cause.** The retry kept the stored bundle's runtime, and a submission that cannot be placed is unavailable.

**Fix.** If no node has the run's isolation but a storage node has the other, the retry takes that, as a continuation does. A missing model is refused with its remedy, and so is a bundle that no node accepts, unless compute nodes are expected.

**Cost.** A retry's imported slices may have been solved under another isolation than it records.

**Tests.** `test_retry_takes_the_isolation_of_the_nodes` and `test_retry_without_a_model_names_the_remedy`.
