# Uploads vanished early, and refused inputs stayed forever

**Found by** independent tests of storage and of the operator's tools, run by models.

## An upload vanished with a deleted run

**Cause.** A pinned blob had no expiry time, so it was removed 10 s after its last pin, even if it had just been uploaded.

**Fix.** A node retains an upload independently of pins: for 10 minutes, or until the deletion of the last run that was
submitted with it on that node. A new upload or a renewal has no such run yet.

**A regression.** The first fix kept every upload for 10 minutes. An independent test of it, run by a model, filled the disks
with a loop of submit and delete, and no command freed them.

**Tests.** `tests/cluster/test_input_copies.py` and `InputRetentionTest`.

## The inputs of a refused submission stayed

**Cause.** The holders pin the inputs before the run is proposed, and only a run's deletion removed pins.

**Fix.** Each submission has a random ID, which its copy requests carry. A node remembers which submissions have requested
each new pin. A submitting node that gives up before any second Paxos phase sends `SubmissionAbort`: its value can never be
decided. A pin is removed once all its requesters have aborted, unless the node knows the run, or the pin or an unclaimed
file predates its process. The file stays for 10 more minutes, for a retry. Every lost message or restart therefore leaks.

**Not chosen.** Releasing after a quorum denies the run: a paused proposer that has counted the copy may still create it.

**Tests.** `InputRetentionTest`.

## Replaced copies of slices stayed

**Cause.** A repair lists a new copy, but only a run's deletion removed the old one's pin.

**Fix.** `CopyReleaser` follows [these rules](../../docs/internals/run-record.md#replaced-copies). Of all completed releases of a blob, consider
the one that sent its verification requests last. Each replier confirmed its copy after that, which aborted any release that it had begun.
Two domains therefore keep their pins, whatever the record says.

**Cost.** After a start, a node reads the record of each run for which it has an unconfirmed pin. A release reads two or more files on other nodes.
A resume without a restart has the node's listed copies verified again. Surplus copies no longer add redundancy.

**Not chosen.** Renewing the boot ID for any surplus copy: it would read a whole disk to free one file, and its repairs can create the next surplus copy.

**Tests.** `tests/cluster/test_copy_release.py`, `CopyReleaseTest`, and the simulator's check of each released pin.

## Open

- Inputs stay if the submitting node crashes, if it fails in the second phase, or if a holder restarts before the abort or
  misses it. Repeating the request ID and deleting that run frees them.
- A refused input stays if a holder restarts and the submission is refused again within about 30 s: that holder cannot tell
  the file from a copy whose pin was lost, so the new pin is not revocable. No fix was attempted.
- The inputs on a former record holder stay until their run is deleted. Holders report them without a copy request, so the argument
  for slices does not cover them, and they cannot be recomputed. No fix was attempted.
- A copy that was replaced during a pause or a partition stays listed, and on disk, until its node restarts or is drained.
- Each restart resets the retention of a deleted run's blobs: 14, 43 and 134 intervals for 0, 1 and 4 restarts. After a start, a blob without
  a pin may also be one whose pin was lost, so it is kept until the records have been checked. No fix was attempted.
- That retention begins only once the node has caught up, which can wait for an absent node: in a simulation, two of three nodes kept the
  blob for all 30 minutes of the third one's absence. An independent test of recorded histories, run by a model, saw such blobs 112 s after a
  restart, during other faults. Until the catch-up, a blob without a pin may belong to a run that the node has forgotten. No fix was attempted.

`tests/known_issues/test_blob_retention.py` shows all six.

## Uploads on several nodes

An independent test of these fixes, run by a model, filled the disks by repeating plan, submit and delete: only the submitting node consumed its upload.
A run's pin now consumes it on any node (`tests/cluster/test_upload_retention.py`).

A node could then not tell a second client's upload from the first one's repetition, so the deletion of the first client's run removed both. Keeping
every upload for 10 minutes had been tried, and filled the disks.

**Fix.** The repetitions are those of `parareal`, which uploads a missing input again and so needs no guarantee. It now says so with the header `Parareal-Releasable: 1`. Any other upload
or renewal keeps its 10 minutes, unless it is the node's only one of that blob and the submission comes to that node. A data set's release of its parts follows the same rule.

**Rejected.** Counting uploads against submissions: an ensemble submits many runs for one upload, and would use up another client's.

**Cost.** An HTTP client that uploads one input twice, or to several nodes, occupies that space for 10 minutes even after the run's deletion.

**Tests.** `GuaranteedUploadTest` and `test_uploads_outlive_the_deleted_run_of_another_client`. `test_deletion_frees_the_uploads_of_a_plan_on_other_nodes` imitated a plan
with plain uploads, which is exactly the loss. It now runs `parareal plan` on each node.

## `holders` named a released copy

**Found by** an independent test of recorded histories, run by a model.

**Symptom.** From 6 to 14 s after a holder of a slice went down, `holders` named a live node that had released its copy long before.

**Cause.** A released copy stays in the record with its old boot ID. The status shows such copies once fewer than two are confirmed, but the repair
verified them only when the dead holder needed a replacement.

**Fix.** The repair verifies them as soon as that holder counts as dead. A denial unlists the copy, as before. Hiding them instead would hide a
restarted node's intact copy just when it may be the last one.

**Cost.** Those verifications start 8 s earlier, so also for an outage of 6 to 14 s. Until they end, the status can still show the copy.

**Test.** `CopyReleaseTest.ReleasedCopyIsNotReportedWhileAReplacementIsDown`.

## Outages of other nodes prolong the retention

**Found by** an independent test with a history checker, run by a model.

**Symptom.** With 450 stored runs and another node down for 8 of every 16 intervals, a restarted node kept a deleted run's blobs for all 200 observed intervals,
instead of 40. They left once the outages ended.

**Cause,** by reading. `retain_recovered_blobs` restarts its timeout whenever there is a record backlog, which each membership change can create again.

**Open.** No fix was attempted. Counting only the first backlog would delete blobs earlier, possibly before a holder has pinned them again.

**Test.** `test_outages_of_another_node_do_not_prolong_retention`. It depends on the load, and showed the bug in one of three runs.
