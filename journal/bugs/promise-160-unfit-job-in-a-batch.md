# A batch with a job that fits no node is submitted in part

**Found by** an independent test of the clients, run by a model.

**Symptom.** An unknown store or CPU class, or too much `memory_gib`, refused a later job after the first had a run. `plan` accepted it.

**Cause.** Only the admission made these checks, and the client sent no `ocean-heat` job to a node.

**Fix.** `check_job_fits` serves the admission and plans. The client has a node validate the largest job of each set of requirements.

**Cost.** One validation for each such set. `plan` refuses these jobs, unless it has `--slots`.

**Test.** `tests/cli/test_batches_and_selectors.py`.
