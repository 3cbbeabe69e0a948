# `open_dataset` returned another run's state for a chain's step

**Found by** an independent test of the clients' fixes, run by a model.

**Symptom.** With two processes and one path, about one call in 60 with `chain=True` and `step` returned the other process's run.

**Cause.** The first fix of promise-271 omitted the comparison of the file's `run_id` for such calls.

**Fix.** That ID must be the run's or a predecessor's.

**Cost.** One request for each run of the chain.

**Test.** `test_download_that_is_replaced_before_it_is_opened_is_refused`.
