# Submissions to one node exceed `max_active_runs`

**Found by** `test_concurrent_submissions_to_one_node_fill_the_limit_exactly`, on a loaded host. With two of five nodes paused, it failed in 3 of 6 runs of 0.5.0.

**Symptom.** One node accepted 17 runs with a limit of 16.

**Cause.** A submission stopped counting at its answer. Its run could then exist without being in this node's catalog, as after a 503. Another run took its share,
and its repetition succeeded too.

**Fix.** Submissions count by run ID until the catalog has the run, or for 30 intervals after an answer that leaves its existence open. None counts twice any more.

**Cost.** At the limit, an abandoned submission can cause a refusal for those 30 intervals.

**Tests.** `RunQueueTest`, and the one above.
