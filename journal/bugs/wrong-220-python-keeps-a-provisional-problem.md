# Python reported a complete run as failed

**Found by** an independent test of the clients, run by a model.

**Symptom.** A plug-in's job was submitted while no node had a slot. Its run completed and verified, but `wait_until_complete` raised `RunFailedError`.

**Cause.** The client took only the state `queued` for provisional. A run that awaits its CPU class is `running`, and its `problem_sha256` changes with the class. A handle also cached a provisional problem.

**Fix.** `has_provisional_problem` decides whether a problem is kept, and certificates are checked only against one that was read after a slice was saved.

**Test.** `test_run_that_awaited_its_first_node_is_complete`.
