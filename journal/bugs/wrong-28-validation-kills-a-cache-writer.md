# wrong-28: validation killed a model that was writing its cache

**Found by.** An independent test of plug-ins, run by a model.

**Symptom.** A solver needed 8 s to write a cache to its final path. The run completed with `error_bound = 0` and wrong slices, and the
cache stayed truncated. A constructor's cache was truncated likewise on the compared nodes, or its lock directory stayed. No fault was needed.

**Cause.** The probe and the comparison's `create` ended their workers with SIGKILL after 5 s. Release 8fb0f03 had neither, but it too killed a worker in `create` when its task was cancelled, as when another node had finished the task.

**Fix.** A comparison has the 120 s of a validation ([wrong-8](wrong-8-mixed-model-versions.md#slow-nodes)). `ProbeWatchdog` interrupts a
probe after 5 s only if the model directory has no new path, and the worker's processes have no further file open for writing outside `TMPDIR`.
Otherwise the submission waits for the current call. It gets no probe digest in either case.
`WorkerPool::end_worker` lets a cancelled or evicted worker finish a plug-in's `create`.

**Rejected.**

| Option | Reason |
|---|---|
| Answering after 5 s while the worker finishes | The run's first worker would read the incomplete cache. |
| Always waiting for the call | Each submission of a model with slow steps would take up to 120 s, in one of the node's two validation slots. |
| Waiting without a limit | Two solvers that hang would block every submission to the node. |

**Cost.** A slow model that writes such files delays its submission by one call of three steps, up to 120 s. Each validation lists up to 10,000 paths.
Up to two cancelled workers per node run outside the solve slots, each for at most 120 s. Without that limit, repeated cancellations could exhaust the memory.

An independent test of these changes, run by a model, measured two of the costs.

| Cost | Why it stays |
|---|---|
| With steps of 20 s and an open log outside `TMPDIR`, `submit` of 12 jobs took 246 s, and 3 s in 8fb0f03. Always waiting would give every such model that delay. | A cache may be open for appending too, so the descriptor does not identify a log. |
| A hung `__init__` kept its `flock` for 120 s after `cancel`, and the next submission got 503. 8fb0f03 killed it at once. | A hung constructor looks like one that is writing a cache. Killing that one gives later runs wrong results without an error. |

**Open.** The model is still killed after 120 s, and after 5 s if its only output is closed at that moment and is no new path of the model directory.
As in 8fb0f03, so is a cancelled solve or gang member, a third cancelled constructor, and the sample of `plan` after 30 s. A concurrent worker can also read a cache that is being written:
with an external cache, the original test now leaves complete files, but its runs still have wrong slices. Serializing a node's constructors would delay every
plug-in's start, and not help on a shared file system. The service cannot tell an incomplete file from a complete one, so only
a rename by the model is safe.

**Tests.** `tests/models/test_slow_cache_writers.py`, and `tests/known_issues/test_incomplete_caches.py` for the open part.
`tests/known_issues/test_delayed_submissions.py` shows both delays of a submission.

**Ended** by bundles, [the host process and declared failures](../model-host.md), which replace the fixes and tests above.
