# `model attach` accepts a model that does not reproduce the last saved slice

**Found by** an independent test of a fix of [hang-1040](hang-1040-attach-needs-a-lost-state.md), run by a model. No release has it.

**Symptom.** With the last start state lost, a model whose rate differs from that slice on was attached. The run completed with a bound of 4.1e-6 for a slice whose error is 1.2e-2.

**Cause.** That fix checked the model with an earlier slice, and the replay of a lost start state does not solve its slice.

**Fix.** It was undone, so such a run accepts no model.

**Test.** The expected failure of hang-1040 shows that refusal, and `test_unfinished_run_waits_for_a_model_that_reproduces_its_last_slice` the check.
