# wrong-9: `run` lost results that it could not write

**Found by.** Independent tests of own models and of the clients, each run by a model.

**Symptom.** `run` failed to write a result, or wrote two to one file, and then deleted its temporary cluster.
`night.sbatch` ended its allocation in the same way.

**Cause.** The cluster was deleted whatever the outcome. Four things broke the write: the name of a second series'
file was not reserved; a model changed the working directory; a second Python instance found its data cached; and a
field had a name that NetCDF refuses.

**Fix.** A temporary cluster with an unwritten result stays on disk, and `night.sbatch` repeats the fetch within its
allocation. File names are distinct over all series. Models run in their own process, and outputs are opened first.
The writer escapes names; refusing them would have broken models that work with `--raw`, and stored runs.

A test of this fix found that a variable with a dimension's name failed too. It is now renamed, unless it is the coordinate.

Another found that `night.sbatch` also waited for a cluster that had lost its majority. It now ends then.

**Cost.** A kept cluster must be deleted by hand. An allocation whose output stays unwritable lasts until its time
limit.

**Test.** `tests/cli/test_result_delivery.py`, `test_relative_output_ignores_the_models_working_directory`,
`test_python_model_may_cache_its_data` and `test_allocation_lasts_until_every_complete_result_is_written`.
