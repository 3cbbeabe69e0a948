# A full node refuses a continuation as invalid

**Found by** the history checker of an independent test, run by a model.

**Symptom.** With one full disk of three, a queued continuation of a command or Python run exited with 2 whenever the client chose that node, also when it repeated an acknowledged request ID.

**Cause.** The node could not store the bundle that other nodes had, and reported it as never uploaded. The client has no files of an inherited model, and tries no other node after a 400.

**Fix.** If the node's disk is full, and another node has listed a blob that did not arrive, the answer is 503.

**Rejected.** A 503 for any failed copy: if all copies are damaged, the client must be asked for the upload (`test_submission_replaces_the_damaged_blobs_of_its_node`).

**Cost.** None. The full node still tries the copy for 10 heartbeat intervals before it answers.

**Test.** `test_full_node_that_cannot_copy_a_bundle_answers_503` in `tests/cluster/test_blob_uploads.py`.
