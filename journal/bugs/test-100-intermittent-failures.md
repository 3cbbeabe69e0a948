# test-100: the full test suite fails intermittently

**Found by** a reading of the history, by a model. Four full runs in a row had each failed another test.

**Traced.** [test-101](test-101-killed-import.md), the three races of test-103 and [test-285](test-285-flaky-full-disk-test.md) have their own entries. Two other
intermittent failures were bugs of the product: promise-72 and hang-620.

Two modules imported different data sets named `initial_temperature` into the cluster that a process's tests share. The later one failed whenever
both ran in one process. It now has names of its own.

**Failed once at a load average of about 100 on 32 cores,** and then repeated at that load, at 11139494:

| Test | Failures |
|---|---|
| `GangAttemptTest.MemberCutOffFromTheDriverIsNamed` | 0 of 60. Its heartbeat interval is 150 ms, so a stalled process can be named instead. That cause is inferred. |
| `test_confirmation_restores_objects_that_were_removed` | 0 of 16. It must remove the objects before a paced run is confirmed. That cause is inferred. |
| `test_crashing_runs_block_no_run_of_their_model` | 2 of 8. The healthy run did not complete within 60 s, since each crashing run took 20 to 30 s. 0 of 25 failed after the fix of hang-593. |

**Remains.** Cluster tests wait with fixed timeouts, so an overloaded host can fail them. Both cases of `test_last_file_of_a_command_model_is_confirmed` failed
in three minutes during which every sandbox on the host took 10 to 40 s to start.
