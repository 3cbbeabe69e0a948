# wrong-1: solvers shared `TMPDIR`

**Found by.** An independent test of own models, run by a model.

**Symptom.** `fetch --every` wrote the states of other slices with a bound of 0. Workers that started while `TMPDIR`
was full completed runs with each other's states.

**Cause.** Only workers had a private directory, and a worker that could not create it kept the shared one. Nothing
checked a regenerated state unless the files differed.

**Fix.** Every instance of a plug-in in the client runs in a `ModelProcess` with its own directory. A worker without
one reports a local failure. Independently, `fetch` solves each regenerated slice to its end and compares the digest,
which catches any other cause too.

A test of this fix found the directories of `verify`'s solvers inside that of its serial instance. All now have one parent.

**Cost.** `fetch --step` solves a whole slice. A host without a writable `TMPDIR` runs no plug-in.

**Test.** `test_each_instance_of_the_client_has_a_private_tmpdir`,
`test_worker_without_a_private_tmpdir_runs_no_model` and `test_regenerated_states_must_lead_to_the_saved_output`.
