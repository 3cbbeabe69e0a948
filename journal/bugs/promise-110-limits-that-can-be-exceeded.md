# promise-110: three limits can be exceeded

**Found by** a reading of the documents and the journal, by a model.

| Symptom | Cause |
|---|---|
| W exceeds its limit by up to one window. | A coarse solver that misses after it has passed is only noticed from the fine solves of the [open window](../../docs/internals/methods.md). |
| A delivering daemon exceeds 256 MiB. | The delivery of means or snapshots holds several copies of their region. |
| `/metrics/cluster` lags beyond 2,000 ended runs. | A scrape [reads 2,000 ended records](../100000-runs.md). Exact totals need bookkeeping for unloaded records. |

**The metrics' lag.** A node knows an unloaded record's degradation only by reading it. Reading all per scrape is the cost of [hang-96](hang-96-drain-reads-every-record.md), and a faster
background pass only shortens the lag. Exact totals need each run's copy holders in its summary, which changes a stored format, or totals that each first holder keeps through all repairs.

**Open.** No fix has been tried for the first and the third. `test_later_loss_of_accuracy_stays_within_the_work_limit` shows the first.

## The memory of means

**Cause.** Each attempt read 48 MiB of diagnostics ahead, and the sums of unfinished means could take the whole 256 MiB.

**Fix.** An attempt reads 8 MiB ahead, or one slice, and a node keeps 32 MiB of sums. With means of a whole state of 16 MB, the peak fell from 229 to 152 MiB for six runs and one store,
and from 292 to 214 MiB for two stores. Test: `test_delivery_of_means_holds_the_diagnostics_of_one_slice`.

**Cost.** Large diagnostics are fetched one at a time. More runs read a mean's slices only once all are saved.

**Open.** An attempt still holds the region's mask, weights, diagnostics, sum and chunk, so a region of 64 MB, or more concurrent attempts, can exceed the limit. A fix needs `RecordAssembler` to sum a range of values
from all of a mean's slices, `select_planned_region` to crop fields without loading them, and `append_streamed_state` to compute the rounding bounds. That was not attempted.
