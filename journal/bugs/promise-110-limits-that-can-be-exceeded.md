# promise-110: three limits can be exceeded

**Found by** a reading of the documents and the journal, by a model.

| Symptom | Cause |
|---|---|
| W exceeds its limit by up to one window. | A coarse solver that misses after it has passed is only noticed from the fine solves of the [open window](../../docs/internals/methods.md). |
| A delivering daemon exceeds 256 MiB. | The delivery of means or snapshots holds several copies of their region. |
| `/metrics/cluster` lags beyond 2,000 ended runs. | A scrape [reads 2,000 ended records](../100000-runs.md). Exact totals need bookkeeping for unloaded records. |

**Open.** No fix has been tried. `test_later_loss_of_accuracy_stays_within_the_work_limit` shows the first.
