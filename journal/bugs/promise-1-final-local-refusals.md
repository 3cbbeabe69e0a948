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

## A truncated input

**Found by** `test_history_of_a_night_has_no_violation`, which failed once: a node refused a job that another accepted, with "has size_bytes=10; expected 16 from its shape".

**Cause.** A restarted node takes a blob's size from its file. After a failed validation it hashed the job's inputs, but not if the error was `invalid_argument`, as this one is.

**Fix.** It hashes them after every refusal, off the event loop. **Test:** `test_damaged_input_is_no_reason_to_refuse_a_job`.

A later history found the same with a bundle's pack: "its manifest expects 2454". That refusal is now a 503, on which clients fail over, unless this process has hashed
the file. `test_truncated_pack_of_a_bundle_is_no_reason_to_refuse_a_job` tests it.
