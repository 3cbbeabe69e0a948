# A repeated `fetch` removes a state that the cluster has released

**Found by** an independent test of the clients, run by a model, which read the code.

**Symptom.** A command model's directory had a slice's state from before its thinning. A later `fetch` of the same run removed it, if another release had written `slice.json`, or if the bounds had been disproved since.

**Cause.** Only a slice with the same bytes in `slice.json` kept a state that the new result lacks.

**Fix.** The state stays whenever the two descriptions give it the same digest, which `check_replaced_slice` has verified against its files.

**Cost.** None.

**Test.** `test_fetch_keeps_a_released_state_only_if_it_is_that_of_the_slice` in `tests/cli/test_kept_results.py`.
