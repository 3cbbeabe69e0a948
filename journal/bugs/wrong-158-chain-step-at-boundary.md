# `fetch --chain --step` at a run's end gives the next run's start

**Found by** an independent test of job keys and operations in combination, run by a model.

**Symptom.** It wrote the perturbed start state of the continuation. For a command model, it was refused.

**Cause.** The predecessor was opened only for a step below the continuation's first.

**Fix.** It is also opened for that step.

**Cost.** A restart file of that step now has the earlier run's model.

**Test.** `tests/runs/test_chain_boundaries.py`. `test_each_restart_file_of_a_chain_has_the_clock_of_its_run` expected the later run's `dt_s` at that step. It now expects the earlier one's, and the later one's at the next step.
