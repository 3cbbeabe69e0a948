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

**What remains.** If a model changes its step duration or grid after a run of an earlier release without `[output]`,
nothing records the old ones. Such a run with split inputs is compared on the node only by its stored problem.

**Test.** `tests/test_continuation_checks.py`.

**A later form.** An independent test of this fix, run by a model, continued a run of 8fb0f03 in °C with a model in K. A problem with one
variable stores its units but not its name, and only named variables were compared. `variables_digest` now starts with a digest of the
first variable's units, and digests are compared as far as both go. It costs 8 bytes per job. Renaming the only variable of such a run stays
undetected. `JobConditionsTest.StoredUnitsOfAnOnlyVariableAreCompared` shows it.
