# promise-41: xarray refuses a result without records

**Found by.** An independent test of the clients, run by a model.

**Symptom.** `Run.open_dataset` raised `ValueError: All-NaN slice encountered` for a continuation between two snapshots, and for a partial result before its first record.

**Cause.** The default decoder of xarray 2023.01 takes the minimum of a `noleap` time axis, even of an empty one.

**Fix.** `Run.open_dataset` passes `use_cftime=True` for such a file. Test: `test_dataset_may_have_no_records`.

**Open.** `xarray.open_dataset` without that option still fails (`test_xarray_opens_a_result_without_records`). The file is valid. Refusing to write it would
fail `run` for a valid job, and omitting the time units would violate the CF conventions.

**A second attempt** wrote an empty time axis with each of five calendar attributes, two origins and two types. That xarray opened only those with a Gregorian calendar and an origin within pandas' range,
and none with `noleap`. Such a header would be false, and would differ from that of the run's predecessor and of its own later records. The fault is in the reader, and no safe change to the file avoids it.

## Smaller finds of the same test

| Find | Change | Test |
|---|---|---|
| `fetch_netcdf` refused a `retry_timeout_s` above 10⁶. | The client limits the value that it passes to the executable. | `test_infinite_retry_timeout_applies_to_the_executable` |
| With `--retry-timeout 0`, one dead node could fail a command. | For up to 1 s, a failed connection leads to the next untried node. | `test_zero_retry_timeout_passes_over_a_dead_node` |
| With `sampling` under two steps, a sample could be one step later than documented. | Only the text: the later step keeps the sample in its period, so that no step is sampled twice. | |
