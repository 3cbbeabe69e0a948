# Wrong samples, periods, records and regions in means and chains

**Found by** an independent test of the numerics, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| After a change of `dt_s`, the day of a join had two samples or none | Each run took the middle of two boundaries that it had rounded with its own step | The middle time is rounded |
| "3 years" from 2021 first ended after one year | Months counted from the year 0 | They count from the year of the start date |
| `--chain --every` had an extra record at each join | Every run added its last step | Only the last run does |
| Overriding one dimension of `region` dropped the others | The nested table was replaced | It is merged by dimension |

A client derives the periods and sample counts of stored sums from the problem, so a plain change of the first two rules would
misread every affected stored run. They are fields of `OutputClock` instead, set only where they can matter. Other problems keep
their digests. A continuation of an earlier release's run with `[output]` keeps the earlier rules, as do its own
continuations, since the runs of a chain share periods.

**Cost.** Affected jobs have another `problem_sha256`. A continuation that was stored with a dropped dimension is another job
than its file now gives, so its request ID is refused.

**Limit.** A sample never precedes the first step of its period. If a step exceeds half the sampling interval and `dt_s` changes,
a join can therefore still move one sample across it.

**Tests.** `tests/runs/test_output_periods.py` and `src/job/job_conditions_test.cpp`.

**A later form.** An independent test of this fix, run by a model, fetched means of 21.4 and 5.9 °C for 12.8 and 13.2 °C with a client
of 8fb0f03. That client keeps unknown fields, so its digest check passed, and it divided by the old sample counts. It does refuse
unknown keys of a stored job, so the status of an affected run now has `job.min_client_format = 2`. Such a client can no longer fetch,
verify or continue these runs. `test_periods_that_earlier_clients_misread_add_a_job_key` shows it.

**Chains of 8fb0f03.** Every continuation counted from the year 0, even with a new interval. It now does so only if it shares an interval for which
the origin has affected a stored record: a boundary of either rule has passed, or the interval is that of the samples. Otherwise the chain has the
periods of one new run. Cost: such a continuation has other periods than 8fb0f03 would give it. `src/job/job_conditions_test.cpp` shows it.

No fix exists for the other chains. Their stored sums end at the old boundaries and cannot be divided again, and switching in mid-chain would give
a period that no single run has.

**Later.** [restart-files](../restart-files.md) describes what became of the remainder.

The stored periods cannot be changed: a sum cannot be divided at another boundary, and its digest is the run's result. `tests/known_issues/test_unverifiable_results.py` shows it on a stored cluster of 0.3.0.
