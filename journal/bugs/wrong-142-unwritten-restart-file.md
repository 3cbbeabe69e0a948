# A restart file that a launch did not rewrite returned to its initial version

**Found by** an independent test of command models, and one of suspected bugs, run by a model.

**Symptom.** A run ended at 1400 instead of 2600, and passed `verify --serial`. An output of `cp -p` was missing.

**Cause.** A state had only the files whose modification time had changed, and the model's directory supplied the others.

**Fix.** A file of the start state that is still there stays in the state, under the `write` name that gives its `read` name. A launch that removes one which the directory would supply fails. A file is unchanged only if its name, inode and
change time are the staged ones. A state rule still needs a file with a new modification time, so that a copy of the start state cannot pass for a result.

**Rejected.** Dropping a file when another with other digits appears: `tracer_1` does not replace `tracer_2`. Only a name with the launch's first step is replaced, by the same name with its last, which keeps the bytes of such jobs.

**Cost.** A wildcard over dates keeps every earlier restart, as one directory would. A stored slice that had dropped a file is recomputed with other bytes, which is an explicit error. A launch waits up to one clock tick.

The rule for dated names and stored runs has since changed: see wrong-350.

**Test.** `tests/models/test_launch_files.py`, which compares random models with launches in one directory.
