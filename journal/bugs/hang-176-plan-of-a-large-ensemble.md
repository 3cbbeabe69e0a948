# The plan of a large ensemble aborts or blocks every node in turn

**Found by** an independent test of limits and stress, run by a model.

**Symptom.** A plan of 3,500 members with 4,096 slices took 1.1 GiB, and aborted nodes with 1.5 GiB. One of 100 members that deliver 876,000
records each blocked a node for 11 to 18 s. The client then sent the plan to the next node.

**Cause.** A complete job has three arrays per slice, and the callbacks held about five copies of all jobs. One handler formatted all of them,
and counted the delivered records by inserting each into a set. The batch was also copied once per continuation, the forecast searched all
inputs for each predecessor, and the client compared each variant's model keys with those of all others.

**Fix.** A plan completes one job at a time, and keeps only its entry and its forecast input (`Plan::add_job`). What it keeps counts against
1 GiB for all plans of the node. The entries are completed in handlers of 20 ms, and a large demand is estimated in a thread.
Records are counted from the indexes of their periods, and the
quadratic loops are linear.

**Rejected.** A limit on members x slices: both documented maxima must work together.

**Cost.** `delivered_bytes` assumes that every whole period of the means has a sample.

**Test.** `test_plan_keeps_no_array_per_slice` and `test_plan_does_not_enumerate_records` in `tests/api/test_request_limits.py`.
