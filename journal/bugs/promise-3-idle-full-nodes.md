# promise-3: idle full nodes admitted a run

**Found by** independent tests of storage and of the operator's tools, each run by a model.

**Symptom.** With two of three disks full, a run was acknowledged and saved nothing. With three full nodes and two added
ones, a job with inputs got 503 "try again" without end.

**Cause.** A node without a cached run reserved 0 bytes, and was full only with less free space than that. Inputs must be
on a majority of the record's holders, and that failure had only one message.

**Fix.** The reserve is at least 64 KiB. A job whose inputs fit no majority gets 429 with the names of the full nodes.

**Rejected without a trial.** Admitting inputs on two holders: the loss of a minority would then lose an acknowledged run.

**Cost.** Added nodes admit jobs with inputs only once they outnumber the full ones.

**Tests.** `FullDiskTest`.

## Open: added nodes admit no job with inputs

**Tried and undone.** Such a run was created with fewer holders, of which a majority had space. An independent test, run by a model,
lost acknowledged runs that way. The record grew back onto nearly full nodes, so two lost disks of 16 failed the run. It also
shrank for inputs that all nodes already had, and a queued continuation never started.

**Why no choice of holders works.** With k nodes that have space, the inputs have k copies, so k lost disks fail the run. Guarantee 6
promises more than that of any acknowledged run. The job gets 429 instead, also if the nodes lack space only for its inputs.

In the test, three full and two added nodes hold the record. Guarantee 6 lets any two of the five be lost. If those are the added ones, no copy of the input is left, whatever the nodes have done, so acknowledging the job breaks that guarantee.
`tests/known_issues/test_input_storage.py` shows it.
