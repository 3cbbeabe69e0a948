# promise-1: one node's own fault refused a job finally

**Found by.** Independent tests of the clients, of storage and of histories, each run by a model.

**Symptom.** A node that was full, cut off or had other model files answered with 429 or 409, so the client did not
fail over.

**Cause.** These errors described one node's disk or view, with the code of a limit of the cluster.

**Fix.** Any failure of an upload but a wrong digest gives 503. So does a lack of space that unreachable nodes might
cover, and a node whose model files are a minority's.

**Cost.** If every node is full, an upload ends with exit code 3 after the retry timeout, not with 2 at once.

**Test.** `tests/cluster/test_submission_failover.py` and `test_node_with_an_old_model_version_accepts_no_job`.

**A replaced file.** A node whose model file was replaced after its start still answered 409. It cannot know whether the other nodes' files
were replaced too, so it now answers 503. The client ends with exit code 2 if all nodes that answer, and at least two, say so. A client with one URL
waits for its retry timeout. The test is `test_node_with_replaced_model_file_does_not_refuse_job_finally`.
