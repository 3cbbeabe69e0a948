# Stored runs across versions

## Problem

A model had one version, and the client derived a run's problem again and compared digests. Any change to
a coarse solver, the scheme, a model's parameters or `Problem` would therefore have disabled
`fetch --output`, `fetch --step` and `verify` for every stored run, made its request ID a conflict, and
stopped the repair of its outputs. An unfinished run would have waited forever for a node of its version.
A certificate depends on none of these: only on the fine solver and its growth bounds.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How the client gets the problem | Deriving it again needs every old scheme's selection code. | The node sends the stored bytes, and the client checks their digest. `verify` also checks that the stored L and r cover those of its own model. |
| Unfinished runs | Resuming under a new scheme makes a result depend on when the upgrade happened. Keeping old slice machines doubles the code that must stay bit-exact. | They fail with `version_changed`, and keep their slices. |
| When they fail | "No member has the version" never holds while one old node is dead. "No live node has it" fails a plug-in's run during an outage. | A live node has the model under another version, and the nodes of the run's version are due for replacement. |
| A repeated request ID | Ignoring every parameter that the stored job lacks would name the old run for a job that sets a new key. | The API reports which keys took defaults, and only those are ignored. |

These were decided by argument; only the chosen column was built. `tests/upgrade` runs it on data of
scheme version 4.

## What the clients cannot check

A node computes `problem_sha256` from its stored job, so the digest exposes a damaged job only to a client
that kept it from the submission: `run` and Python's `submit_job`. No later certificate covers the last
slice's output digest; `verify --recompute` does.
