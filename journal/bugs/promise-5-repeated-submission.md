# A repeated submission was refused, or made a second run

**Found by** four independent tests, run by models.

| Symptom | Cause | Fix |
|---|---|---|
| `submit --request-id` failed once a predecessor had failed or was deleted | The client needed that run to build the job | It recognizes the existing run by a digest of the job file's own keys, inputs and perturbation |
| `--request-id ""` made a run each time | An empty ID meant none | It is refused |
| A stated default of `start_date` or `time_offset_s`, or another spelling of a date, was another job | `ocean-heat` stores no default for them, and the date as text | Completion and both sides of `is_same_job` normalize them |

**Rejected.** Rebuilding the job by inheriting from the existing run needs no digest, but would accept a file from which an
override has been removed.

**Cost.** 32 bytes per continuation. A job whose `start_date` was not in the normal form, such as one taken from an input file
at midnight, has another `problem_sha256`; its request ID still matches.

**What remains.** A continuation that 8fb0f03 stored has no such digest. Without its predecessor it is still refused, with a
message that gives the existing run's ID. If 8fb0f03 deleted the predecessor, no safe fix exists: a stored key that the file lacks was either inherited or removed from
the file, and only the deleted run could tell which. Accepting both would return a run for another job.
An independent test of the clients, run by a model, showed that this argument does not cover a deletion after the upgrade, when the job is still known.
Its tombstone could keep the job, for the fixed set of earlier runs. That was not attempted: every node stores every tombstone for ever, and
a job with split inputs lists up to 768 further parts.

**Test.** `tests/runs/test_request_ids.py`.

**A later form.** A history checker of an independent test, run by a model, saw a queued continuation refused as another job. The client had read
the predecessor's final state, but the run was deleted before the node could confirm that state. The node now accepts the state and bound if the
digest of the job file equals that of the queued run. The same test file shows it.

**A regression.** An independent test of the fixes, run by a model, removed `edges` from a continuation after deleting its predecessor, and got
the stored run. The omitted edges were inherited from that run before the digest was computed. The digest now records whether the file gives `edges`.
The same test file shows it.

## A full cluster refused to repeat a submission with an input

**Found by** an independent test of the operator's tools, run by a model. `submit --request-id` of a complete run exited with 3.

**Cause.** The client uploads the input again, and the node required free space even for a blob that it stored.

**Fix.** If the stored file is intact, the uploaded bytes are only checked against the digest. A full node that lacks the
input still answers 503, so the client must know a node that has it.

**Test.** `tests/cluster/test_blob_uploads.py`.

## After an upgrade

An independent test of the operator's tools, run by a model, showed that the remaining refusal also follows a failed predecessor. After an upgrade from
156272f it thus meets every queued continuation, whose predecessor fails with `version_changed`.

**Fix.** A failed or cancelled predecessor still has its job. If the request ID's run has no digest of its job file, the client builds the queued job as it did at first, and the node compares the two.
Test: `test_continuation_without_a_digest_is_repeatable_after_its_predecessors_end`. Only the deleted predecessor remains, with the argument above.

## A queued HTTP job after its complete predecessor's deletion

**Found by** the history checker of an independent test, run by a model. An identical request got 409.

**Cause.** The node raises a queued job's bound to that of a complete predecessor. Without that run, the repeat had a bound of 0, and queued jobs had to be equal.

**Fix.** A queued job is stored with the bound that it gives. Its start raises that, as it does after an active predecessor.

**Rejected.** b46b26b let a smaller bound match without the predecessor. A test of that fix, run by a model, showed that it also matched with the predecessor.

**Test.** `tests/runs/test_request_ids.py`.

## What a fix of the deleted predecessor needs

The run must get the `overrides_digest` that its release did not store, or the predecessor's job must outlast its deletion. The digest is of the job file, which no node has.
The job could be copied into each continuation that lacks a digest, before its predecessor's tombstone is decided. That adds a field to stored records, and a condition to deletion and expiry.
The client would then build the job from that copy, as it does for a failed predecessor. It cannot help where an earlier release has deleted the predecessor.
