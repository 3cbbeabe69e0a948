# An inherited or unknown error became 0

**Found by** five independent tests, run by models. Each showed a reported bound below the true distance from the chain's
serial solve.

| Trigger | Cause | Fix |
|---|---|---|
| The predecessor is deleted as a queued run starts | State and bound came from two reads, and "not found" gave 0 | One read gives both |
| `serial` continues a file without its attribute | It lacked the check of the other commands | It has it |
| `continue_from = { path, step = 0 }` | Step 0 was exempt | A file of another step needs a bound. One without the attribute stays an initial condition, since users write such files themselves |
| `fetch --partial` of a run that starts meanwhile | The provisional job was combined with later slices | A queued job has no slices |
| `run --in-process --json` | Slices had only their own bounds | They have both, as in the API |
| A continuation that 156272f stored | Only `?job=1` derived its inherited error | So do the status, the list and the slices. If the predecessor is gone, the bound is the largest double, `--raw` writes no attribute, and a further continuation must give one |
| A given bound after a run with `[tolerances]` | The message asked for a number in another norm | The message and the manual state the norm. The cluster cannot check a number that the user asserts |

A run that 156272f or 0dc9f34 stored from a state file names no predecessor. It counts as the start of its chain, as the
`certificate` attribute of its files says; reporting no bound would make its stored certificates useless. It would also
refuse continuations that 8fb0f03 accepts, and the upgrade test requires both to stay. The file's error was never stored, so it cannot be derived.

A file that is used at another step still has its norm. If either job has `[tolerances]`, a positive bound is now raised to the file's bound in the job's norm
(`test_given_bound_of_a_moved_state_file_is_converted`). A first fix required at least the file's bound; an independent test, run by a model, gave the
printed one, which was rounded down. It also showed that a job of 8fb0f03 lost its request ID, so a job whose ID has such a run keeps its bound.
Without the attribute no fix exists: a number in the wrong norm and a correct one give the same job.
A record that survives `cp -r` was tried, and broke readers of the directory ([wrong-3](wrong-3-state-file-shifts-clock.md)).

**Cost.** Jobs that relied on the two exemptions need `inherited_error_bound`. The status of a continuation of 156272f
takes one more quorum read.

**Tests.** `src/daemon/continuation_starter_test.cpp`, `tests/runs/test_inheritance.py`, `tests/cli/test_partial_fetch.py` and
`expect_inherited_error` in `tests/upgrade/test_upgrade.py`.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.
