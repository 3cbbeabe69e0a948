# promise-3: idle full nodes admitted a run

**Found by** independent tests of storage and of the operator's tools, each run by a model.

**Symptom.** With two of three disks full, a run was acknowledged and saved nothing. With three full nodes and two added
ones, a job with inputs got 503 "try again" without end.

**Cause.** A node without a cached run reserved 0 bytes, and was full only with less free space than that. Inputs must be
on a majority of the record's holders, and that failure had only one message.

**Fix.** The reserve is at least 64 KiB. If most of the run's group lacks the space for its inputs, the run is created with
other holders: the largest group, of at least three nodes, of which a majority has space. The usual group still votes on the
creation, so a request ID still gives one run. The record grows once the full nodes have space again.
Without such a group, the job gets 429 with the names of the full nodes.

**Rejected without a trial.** Admitting inputs on a minority of the holders: its loss would then lose an acknowledged run.

**Cost.** With k nodes that have space, such a run starts with at most 2k - 1 holders, and survives the loss of k - 1 of them. No
choice of holders does better, since its inputs have only k copies.

**Tests.** `FullDiskTest`, whose test of the former refusal is replaced by one of the majority of copies,
`LargeInputTest.NearlyFullNodesNeitherBlockASubmissionNorRequestItsInput`, and
`test_added_nodes_admit_job_with_input_while_most_are_full` in `tests/test_input_copies.py`.
