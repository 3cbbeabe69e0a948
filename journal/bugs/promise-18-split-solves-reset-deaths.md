# promise-18: split solves did not reset the count of worker deaths

**Found by** an independent test, run by a model.

**Symptom.** A node got a model fault after three killed workers, although its gang members had solved many slices between them.

**Cause.** Only a plain fine solve reset the count. A member's node never learned that a solve had succeeded.

**Fix.** The leader tells each member's node of that member's first fine solve at once, and of later ones at most every 30 s.

**Cost.** Those messages, beside a lease renewal every 2 s.

**Tests.** `BlameTest.SplitSolvesResetTheCountOfWorkerDeaths` and `test_split_solves_reset_count_of_worker_deaths`. The latter
submits a run for each death. With one run, it skipped itself, because the node had not rejoined the gang in time.
