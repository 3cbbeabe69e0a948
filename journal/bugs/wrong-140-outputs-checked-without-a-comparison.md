# An output counted as checked although nothing was compared after a restart

**Found by** an independent test of command models, and one with MITgcm, run by a model.

**Symptom.** Runs completed with annual means of one slice: MITgcm's covered 58 days. The first mean preceded every restart; or each launch created the file of means without a record; or a placeholder
took an averaging period for a step.

**Cause.** The check recorded every name that any launch had written, and later slices were judged by name alone. A placeholder was matched as a wildcard.

**Fix.** Each slice passes a `RestartEvidence` to the next. It has an entry for each kind and NetCDF layout that a *restarted* launch wrote in a successful comparison, with the size that was compared.
A slice that writes anything else is repeated with its predecessor as one launch before it is reported (`check_later_slice`). A placeholder matches only its rendered text. No saved byte changes.

**Rejected.**

- Sending the predecessor's start state with each task, which would make a comparison cost 3 slices. Every slice would transfer and retain two states, also those that thinning has released. The task repeats the run from its
  initial state instead, which every node has.
- Failing the run when a kind of the cold start reappears: a valid job would have no remedy. Extending the first check until it reappears: a grid file never does, so each MITgcm run would triple.
- Comparing every boundary: four times the work.
- Comparing on demand a kind that no check has seen at all. With `mean_*` for `mean_5_720`, each slice is a new kind, and the work would be quadratic. That error stays, and names the pattern to add.

**Cost.** A comparison at the slice of index N adds N + 2 to N + 4 slices. Slices that the whole check adds to a `serial` run of 30:

| Outputs | 0.5.0 | Now |
|---|---|---|
| A file every 30 steps, in slices of 60 | 1 | 1 |
| One file with a line every 10 steps | 1.5 | 5.5 |
| A file every 90 steps, in slices of 100 | 3 | 12 |
| A file every month, in slices of 365 days | 3 | 12 |

A gap that first appears in the last slice doubles the run's work, and idle nodes hedge that long task: a run of 42 slices of 1 s with a gap in its 40th took 94 s and 211 launches on five nodes, for a `work_ratio` of 2.05. A text file with a header, whose first record came after the check, is now refused like any other with a header, even if its values are right.

**Test.** `src/restart/restart_evidence_test.cpp`, with 300 random runs that must be refused exactly if a mean is wrong; `test_later_slice_is_compared_on_a_cluster`; `OutputKindsTest`.
