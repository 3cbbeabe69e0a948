# `fetch` labelled a result with an edited model

**Found by** independent tests of the clients and of own models, run by models. After an edit of the client's model that kept
its `version`, `fetch --output` wrote wrong times, exchanged variables or memory from beyond the state, and `fetch --step`
never ended.

**Cause.** The client took the fields and the step duration from its own model, and compared only `version`.

**Fix.** `create_model` refuses a model whose state has another size than the stored run's. Before a NetCDF file is
labelled, `describe_checked_fields` compares the model with the run's `StateDescription` (see
`wrong-4-unchecked-continuations.md`), for every run of a chain. Commands that write no labels still accept other files
that reproduce the saved states.

**Rejected.** Refusing all other files would make stored runs unreadable after each rebuild.

**Cost.** After an edit that changes the labels, even one that adds an integral, a NetCDF file of an earlier run needs the
earlier files. `--raw` needs none.

**Runs of 8fb0f03 or earlier** record only their size, shape, several variables and, with `[output]`, their clock. If the client's files are not
the run's, `fetch` now compares the rest with a node's model of the run's `version`, and warns. It costs a validation on that node. If both hosts
have other files than the run and disagree, it refuses, although the client may be right. `tests/upgrade/test_stored_plugins.py` shows it.

**What remains.** An edit that the nodes have too cannot be told from a rebuild; see `wrong-4-unchecked-continuations.md`. That file also has the fix
for runs with split inputs.

**Test.** `tests/models/test_result_labels.py`.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.

No fix exists with `--unverified`: two models that differ only in `step_duration_s` stored equal bytes, and need different labels. `tests/known_issues/test_unverifiable_results.py` shows it on a stored cluster of 0.3.0.
