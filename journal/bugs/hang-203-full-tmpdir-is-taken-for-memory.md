# A full TMPDIR was reported as a lack of memory

**Found by** an independent test of request histories, run by a model.

**Symptom.** `submit` exited with 2, "the job needs more than memory_bytes", and a queued continuation failed at once.

**Cause.** A lack of space, of descriptors and of memory had one error code, and validation took it for a property of the job.

**Fix.** A validation's exhaustion refuses the job only if it names memory. Any other is `kUnavailable`, so the client fails over, and a continuation waits with that cause.

**Cost.** A job that no node ever has the temporary space for exits with 3, or waits, instead of being refused.

**Test.** `test_full_temporary_directory_refuses_no_job`.
