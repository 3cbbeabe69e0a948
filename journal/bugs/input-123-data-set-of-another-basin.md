# A data set is used with other land, layers or open edges

**Found by** an independent test of data sets, run by a model.

**Symptom.** Jobs on data sets were up to 3.55 K from the jobs with the files, or were accepted where those need a key: with forcing that was imported
without land, a bathymetry in its own data set, an absent `depth_bounds`, or a boundary without `edges` in a continuation.

**Cause.** Conversion and checks depend on the basin, but only the inputs that two sides both had were compared.

**Fix.** `check_data_set_basins` compares each data set's basin with the job's. Other layers, another coast in a continuation, a newly opened edge,
dry water without a key and a `land_value` for other land are refused. For other forcing, the checks of fill values and missing values run again on
the stored records. A replaced initial temperature and a restart file also compare absent depth bounds.

**Rejected.** Storing a hash of the basin and refusing any other. A data set already holds its basin and its keys, so those of 0.5.0 need no other
path, and forcing that was imported alone stays usable where it is right.

**Cost.** Forcing with missing values and another basin is downloaded once per command.

**Test.** `tests/netcdf/test_input_basins.py`, with a seeded test over divisions of the inputs.

## Zeros on land that is smaller than a cell

A cell's mean does not show them, so a flux with under 1% of them passed, although its file needs a key.

**Fix.** An import records the zeros that all its records have (`ZeroPattern`), and a job with other land applies the file's test, `covers_most_land`, to them.
Test: `test_separate_flux_needs_a_key_only_for_zeros_on_the_jobs_land`. It costs up to 52 KiB of the description per input.

**Open.** A data set of 0.5.0 has no such record, and no safe fix exists for it: a cell of 15 values of 200 and one 0 has the same stored mean as a cell of 16 values of 187.5.
With the programs of 0.5.0, those two files gave equal descriptions and blobs.
Refusing all such data sets would refuse the right ones too. Deleting the data set and importing it again gives it the record.
A description has 256 KiB, so the record ends after 2,000 runs of equal cells. A separate blob would have no limit, but a repeated import of a stored data set would then have other content.

**Fix for a truncated record.** Beyond its end, the land within a wet cell counts as zeros, since nothing excludes them. A dry cell shows its own value, and counts as free of zeros, as
[input-772](input-772-truncated-zero-pattern.md) requires. Test: `test_small_islands_beyond_a_truncated_zero_pattern_need_a_key`.

**Cost.** Such a data set is refused, rightly or not, for a job whose land is mostly smaller than a cell. An import with `missing_value` or with the basin resolves that.

**Remains.** Beyond the end, a dry cell that the file lacks counts as land without zeros, so a file with both missing coasts and zero islands passes. Omitting those cells would leave only the coastal ones,
and so refuse every large flux with missing land and one constant zero anywhere. The two differ only within cells, which the data set does not store.
