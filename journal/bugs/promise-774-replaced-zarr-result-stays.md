# SIGKILL leaves the replaced Zarr result as a `.tmp` directory

**Found by** an independent test of [promise-14's fix](promise-14-output-files.md), run by a model.

**Cause.** The earlier result is renamed before its removal, and that path was not registered.

**Fix.** It is registered once the new result's name is durable. A signal before that still leaves it, on purpose: it is then the only durable result.

**Cost.** None.

**Test.** `test_sigkill_leaves_no_replaced_zarr_result` in `tests/cli/test_interrupted_commands.py`.
