# promise-29: a Python model that skips its initial file could not be continued

**Found by** an independent test of the clients, run by a model. The constructor read the file only without the input `initial_state`. A
continuation was refused for `data_files_digest`, or failed because another, unchanged data file "was edited".

**Cause.** A continuation inherits the digest of all files that the first run's constructor opened.

**Fix.** If the digest differs and the constructor got an initial state, the adapter calls it again without that state, and accepts the digest
of the files that it then opens. Dropping the inherited digest was rejected, because it detects an edit between two runs.

**Cost.** Such a constructor runs twice in each process, and the chain needs the initial file until a continuation changes a key.

**Test.** `test_continuation_need_not_read_the_initial_file`.
