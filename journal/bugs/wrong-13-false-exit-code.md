# wrong-13: exit code 0 without the result

**Found by.** Independent tests of own models and of the clients, each run by a model.

**Symptom.** With closed standard streams, progress lines corrupted the NetCDF file. Fortran's `stop` ended a command
with 0 and no result. A failed write to standard output was ignored.

**Cause.** The result file got a closed stream's descriptor. The model ran in the client's process. No write of a
result line was checked.

**Fix.** Closed streams become `/dev/null` at the start. A model's process that exits without a reply fails the
command. A failed write of a result gives exit code 2.

A test of this fix found that the client waited forever for a crashed model whose forked process kept the socket open. It now
also watches the process.

**Cost.** None.

**Test.** `test_closed_standard_streams_do_not_reach_the_result`, `test_exit_of_a_model_fails_the_command` and
`test_failed_write_to_standard_output_fails_the_command`.
