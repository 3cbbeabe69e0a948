# A result replaces a file to which the model's directory links

**Found by** an independent test of the clients, run by a model.

**Symptom.** `serial --output result` overwrote `result/slice_00003/state/restart.txt`, from which the model started through a symbolic link.

**Cause.** Only `continue_from.path` and `model.inputs` counted as inputs.

**Fix.** A packed bundle lists its source, its declared paths and the targets of its links, and `ProtectedInputs` adds those.

**Rejected.** Protecting every bundled file would refuse the second `run` of any job whose results lie in its model's directory. Such a result is still replaced, as docs/cli.md says.

**Test.** `tests/cli/test_kept_results.py`.
