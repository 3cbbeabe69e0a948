# `run` and the Slurm script discard results

**Found by** an independent test of the clients, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A failed `run` deleted its temporary cluster with 7 of 8 saved slices. | The directory was kept only after a write error. | It is also kept if a run has ended with saved slices, and the note says how to fetch them. |
| `night.sbatch` discarded such slices too. | It skipped failed and cancelled runs. | It writes them as a partial result, with a restart file and the logs. |
| `run --in-process` wrote nothing. | The default directory applied only to a temporary cluster. | It applies whenever no configured cluster keeps the result. |
| `night.sbatch` repeated a refused `fetch` of a command model until its time limit. | It always passed `RUN_ID.nc`. | It falls back to a directory. |

**Rejected.** Writing the partial result as `NAME.nc` would replace an earlier complete one, and a temporary cluster's directory also allows a retry.

**Cost.** A failed `run` leaves its directory under `TMPDIR` until the user deletes it.

**Test.** `tests/cli/test_destinations.py`, `tests/packaging/test_slurm_results.py`.

## Local solves and interrupts

A failed `serial` or `run --in-process` now commits what it has staged under new paths (`results/partial_paths.h`), with the partial label and any disproof of its bounds. Nothing is kept
after a failed write, or if the model's files have changed. An interrupted `run` asks its temporary cluster for saved slices, and keeps the directory if there are any, or no answer.

**Cost.** Partial results and kept directories stay until the user deletes them. **Test.** `tests/cli/test_kept_results.py`.
