# A failed retry leaves the same slices certified in its source

**Found by** an independent test of the connectors, run by a model.

**Symptom.** The retry of a cancelled run failed with `error_bound_contradicted`. One slice then had no bound in the retry and 1e-5 in the source, from which a continuation completed.

**Cause.** A disproof passed only from a source to its retry, and a continuation did not record a cancelled predecessor.

**Fix.** The record's holder adds the failed and cancelled retries that its catalog shows to the status of an incomplete run, and `AncestorReader` reads them like ancestors. A continuation records every predecessor that is not complete.

**Rejected.** Asking for the default retry's ID: with a node down, an unknown ID is unavailable, so every cancelled run would be. Writing the failure into the source's register, which needs a second decision that survives crashes.

**Cost.** The source learns of the failure with the catalog's gossip. [wrong-151](wrong-151-disproved-bounds.md) has the fix for deleted runs.

**Test.** `test_failed_retry_withdraws_the_bounds_of_its_source`.
