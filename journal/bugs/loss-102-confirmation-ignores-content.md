# A missing, short or changed object was confirmed

**Found by** a reading of the delivery's code, and shown by two independent tests, all run by models.

**Symptom.** A run was `delivered`, and expired, with a zeroed chunk, without its last restart file, or with files that a failed `close` had cut short. `fetch` wrote such short files too, and exited with 0.

**Cause.** Zarr's confirmation compared sizes. That of command models was a second implementation, which skipped the files of the last attempt. Two writers left `close` to a destructor.

**Fix.** `ImmutableObjects` serves both. It records the version at which each object had its content, and reads every version again after the run's end. The version is the write's own answer, since an ETag is no MD5
under SSE-KMS; an existing object is kept only if its version is the MD5 form of its content. A directory has one function that writes, and it checks `fsync` and `close`. So does the unpacking of an archive, for `close`.

**Limits.** A bucket is trusted to change an ETag with the content. The version of a multipart upload is read right after its completion, whose parts the server has checked.

**Cost.** A directory store is read once in full at the confirmation. A takeover reads a command model's archives twice if files are missing. The delivering node keeps about 60 more bytes per object, which adds to promise-133.

**Tests.** `ChangedChunkOfEqualSizeIsWrittenAgain`, `test_last_file_of_a_command_model_is_confirmed`, `test_error_of_close_fails_a_delivery_and_a_fetch`.
