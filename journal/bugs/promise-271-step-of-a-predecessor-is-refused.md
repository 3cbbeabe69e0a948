# `open_dataset` refused a chain's step of a predecessor

**Found by** an independent test of the clients' fixes, run by a model. It was never released.

**Symptom.** With `chain=True` and such a `step`, it raised "was replaced".

**Cause.** wrong-161's fix expects the handle's `run_id` in the file, which here has the predecessor's.

**Fix.** The file may have the ID of any run of the chain. Omitting the comparison was tried first, and caused [wrong-300](wrong-300-chain-step-of-another-run.md).

**Test.** `test_step_of_a_chain_may_be_a_predecessors`.
