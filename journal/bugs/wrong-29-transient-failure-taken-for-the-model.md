# wrong-29: a transient failure of a model call counted as the model's own behaviour

**Found by.** An independent test of the fix of [hang-41](hang-41-fault-in-a-growth-probe.md), run by a model.

**Cause.** A plug-in may report a fault of the host, such as a killed child process, like a deterministic failure. Several callers accept such a failure.

| Symptom | Cause | Fix |
|---|---|---|
| After one failed solve at submission, a result with a bound of 0 mixed two versions of a file. | The run had no `probe_digest`. | The validation is repeated once in a new worker. |
| After a kill of all workers' children, a valid run failed or had other bytes, and a false growth bound passed. | The repetition used an idle worker with the same fault. | It uses a newly started worker. |
| One killed persistent child changed the bytes of 6 of 13 runs. | A coarse task could be repeated in the same worker. | The same, until such a task of the run has also failed in a new worker of the node. |
| One failed call changed the bytes or work of `run --in-process`. | It repeated no task. | It shares `needs_repetition` with the nodes. |
| One failed `estimate_coarse` raised the work ratio from 1.23 to 2.90. | The choice dropped the middle solver. | A segment's estimates are repeated once. |
| One non-finite coarse output in a screening let a false growth bound pass. | Status 0 was no failure. | That solve is repeated once, and only the repetition counts as work. |

Bytes, work and digests without faults are unchanged, and so is the scheme's version.

**Cost.** None for a model whose calls succeed. One that always fails its first steps is validated twice, and `run --in-process` executes failing tasks twice.
Models that fail deterministically wait for more worker starts. These are single, concurrent measurements of a Python model that mostly sleeps:

| Model | Start of the model | Slices, nodes x slots | Before | After |
|---|---|---|---|---|
| Rejects every perturbation | 2 s | 64, 4 x 1 | 47 s | 56 s |
| Rejects every perturbation | 2 s | 64, 4 x 4 | 16 s | 25 s |
| Fails every third slice's coarse solve | 2 s | 64, 4 x 1 | 53 s | 69 s |
| Fails every third slice's coarse solve | 10 s | 32, 8 x 1 | 136 s | 198 s |

**Tests.** `tests/models/test_transient_faults.py`.

## The remaining forms

`tests/known_issues/test_repeated_faults.py` shows the first four. The last follows from the code. The alternatives were rejected without a trial.

| Form | Why it stays |
|---|---|
| Faults in two executions of a task or validation | They look like a deterministic failure, for any fixed count of repetitions. |
| A lasting fault in a coarse task, after a real coarse failure of the run on that node | A new worker for each failure puts a start of the model on the serial chain for every slice of a diverging coarse solver. |
| A lasting fault in `run --in-process` | The ABI does not require a plug-in to support a second instance in its process. |
| A lasting fault that gives a screening non-finite outputs with status 0 | A diverging coarse solver would cost a worker's start per slice. |
| At submission: a lasting fault of only `estimate_coarse`, or one failed solve from the state samples | Valid models fail both calls, so each of their validations would run twice. The first changes the scheme and `problem_sha256`. The second fails the run only if the initial state's file changes. |

**Ended** by bundles, [the host process and declared failures](../model-host.md), which replace the fixes and tests above.
