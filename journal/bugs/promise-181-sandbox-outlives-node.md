# A sandbox outlives its killed node

**Found by** three independent tests that killed nodes, run by models. 200 targeted kills did not repeat it.

**Symptom.** `bwrap` processes without children stayed blocked for half an hour, with init as their parent.

**Cause.** bubblewrap's child waits on an eventfd until its parent has written its user map, and waits forever if that parent dies first. With `--userns-block-fd`, which holds the parent at that point, every kill of it
left such a process. The kernel supplies the signal: if a node dies while it has suspended a solve, the sandbox's orphaned process group gets SIGHUP, which the child ignores as the first process of its namespace.
That this was the signal in those tests is inferred.

**Fix.** A host starts with SIGHUP blocked, and unblocks it for the model. When a host has ended, its parent kills the rest of its process group before it reaps it.

**Rejected.** `--die-with-parent`, which kills only the parent and so widens the race. SIGKILL through `F_SETSIG`, which the first process of a namespace ignores too.

**Cost.** None. A tool that sends SIGKILL to a worker and its `bwrap` by their IDs, within that millisecond, can still leave the child; one that kills the control group cannot.

**Test.** `tests/models/test_sandbox_start.py`.
