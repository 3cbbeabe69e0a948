# The node never checked a continuation

**Found by** independent tests of the clients, own models and the numerics, run by models. An HTTP continuation without an
initial state, or with another slice's, was certified with a bound of 0. So were continuations after a model upgrade that
exchanged two variables or halved the step, and one whose client lacked the plug-in.

**Cause.** Only the command-line client compared anything, only if a key changed, and it described both runs with its
own model. No run recorded its clock or fields.

**Fix.** Validation stores a `StateDescription` in the job: the clock, and digests of the shape, variables, grid, masks and
integrals. Values are rounded to float32 first, because hosts' mathematical libraries differ. `consume_job_conditions`
compares it with the predecessor's at submission, in a plan, at the start of a queued run and in local solves. It compares
the time of the first step, so `dt_s` may still change with a matching offset. The node also checks the model's name, the
step and the state's digest, and derives a bound only for the state that the predecessor saved at that step. A request ID
that already has a run skips these checks.

For a predecessor of an earlier release, the node fetches its inputs and describes it with the present model. The shape,
variables and output clock in its stored problem take precedence.

**Rejected.** A description inside `Problem` would change every `problem_sha256`.

**Cost.** About 70 bytes per job, one more `describe_fields` per validation, and a second validation after a predecessor
of an earlier release. An HTTP job that starts inside a slice must give `inherited_error_bound`.

**An edit on one host.** The client and the node each described such a run with their own model, and so agreed with themselves. A client with
other files than the run now asks a node for the description (`?describe=1`), and the node compares a client's description with its own. A queued
run keeps the description of its submission. This costs one more validation. `tests/upgrade/test_stored_plugins.py` shows it.

**What remains, and why no fix exists.** If no host has the earlier step duration or grid, nothing records them. The model ID shows that a file
changed, but it does so after every rebuild, and 8fb0f03 allows continuing with a new version. Solving a saved slice again decides nothing: a new
solver gives other bits on the same grid, and an edited `step_duration_s` may give the same bits.

**Split inputs.** The node skipped such runs. It now fetches all parts of a plug-in's run, which costs their transfer and disk space.
`EndpointsTest.StoredPluginRunWithSplitInputsIsDescribed` shows it.

**Test.** `tests/runs/test_continuation_checks.py`.

**A later form.** An independent test of this fix, run by a model, continued a run of 8fb0f03 in °C with a model in K. A problem with one
variable stores its units but not its name, and only named variables were compared. `variables_digest` now starts with a digest of the
first variable's units, and digests are compared as far as both go. It costs 8 bytes per job. Renaming the only variable of such a run stays
undetected. `JobConditionsTest.StoredUnitsOfAnOnlyVariableAreCompared` shows it.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.

No fix exists for a run that is declared `unverified`: the model `cooling` stores the same record and states with any `step_duration_s`, so two runs with equal bytes need different answers. `tests/known_issues/test_unverifiable_results.py` shows it on a stored cluster of 0.3.0.
