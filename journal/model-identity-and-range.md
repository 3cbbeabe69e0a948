# A model's identity and range

## Editing a Python model

Each new worker imported the file again, and only `version` identified it. After an edit during a run, some
slices used each program, and the run completed with an error bound of 0.

| Option | Outcome |
|---|---|
| Append a digest to `version` | Rejected by reasoning: stored runs have none, and a changed comment would stop `fetch --output`. |
| Hash the whole model directory | Rejected by reasoning: it is often the working directory, with unrelated scripts and results. |
| Copy the sources when a node starts | Rejected by reasoning: the cluster would silently run other code than `serial` does. |
| **Use the digest of the imported files as `coarse_version`** | Chosen. It is already part of the model ID, needs no new format, and leaves stored runs readable. |

A worker executes the bytes that it hashed. Import statements are followed statically, so a module that a solver
imports later counts too. The files that a constructor reads depend on the job, so their digest is the default of
the key `model.data_files_digest`. Installed libraries, and data that a solver reads outside `NAME.d/`, are not hashed.

## Replacing a plug-in or an executable

The same fault, with two differences: builds of one source differ in their bytes, and a warm worker starts the new
executable. All verdicts are by reasoning.

| Option | Outcome |
|---|---|
| Each node compares with the digest that it saw at its start | Rejected: a restart mixes the programs again. |
| Identify a build by the bits of a trial solve | Rejected: it misses a change of later steps. |
| The adapter declares its programs | Rejected as the only way: existing adapters would stay wrong. `NAME.d/` remains for the rest. |
| Hash every executable of the directory | Rejected: installing one model would fail the runs of all others. |
| Hash every file whose name the model contains | Rejected: it would cover the model's logs and job files. |
| **Hash the programs whose names it contains, transitively, and `stat` them around each solver call** | Chosen. `NAME.build-id` lets separate builds cooperate. |

Refusing `fetch --step` for any other digest would have ended it with each rebuild. The client instead solves that
slice once, and accepts files that reproduce its saved output.

## The range margin

A model widened its range by `config->tolerance`, as documented, but a variable of scale s may be s times that far
from the serial state. With tolerance 1e-5 and `tolerances.volume = 1e-2`, a tank that empties failed at slice 8 of 16.

| Option | Outcome |
|---|---|
| Clamp each accepted state before its solve | Rejected by reasoning: it hides a serial trajectory that leaves the range, even under a bound of 0. |
| Present the largest tolerance, with scales of at most 1 | Unsound: a model may assume the scale 1 for a variable that it never asks about. |
| Limit scales to 1 for a model with a range | Rejected: larger tolerances would gain nothing. |
| **Multiply `config->tolerance` by the largest scale** | Chosen. The tank completes with a bound of 1.7e-6 and W = 1.03. A model that multiplies too gets a wider range than it needs. |
