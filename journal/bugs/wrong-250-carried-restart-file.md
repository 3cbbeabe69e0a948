# A model read an old restart file that the state had kept

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** A model that names its restart after its time, and opens the first match, ended at 21 instead of 61. Release 0.5.0 gave 61.

**Cause.** The fix of wrong-142 kept every earlier version, and no comparison had started from a state with such a file.

**Fix.** A file leaves the state if the launch creates a name with over two digits that differs only in numbers, and rewrites none like it. That is a guess from names, so it is checked:
the first restart after a file of each masked name has been kept or dropped is a gap in the `RestartEvidence`, and is compared with one launch.

**Rejected.** Only the comparison: it would refuse jobs that 0.5.0 solved correctly. Dropping by numbers alone: `tracer_2` does not replace `tracer_1`.

**Cost.** One later comparison, usually of 4 to 6 slices. A model whose time has at most two digits and is not its step keeps the earlier files, and is refused if it opens one. One whose late `part_002` displaces `part_001` is refused if that comparison differs.

The rule for unwritten files and its check have since been replaced: see wrong-350.

**Test.** `test_model_that_opens_the_first_restart_file_needs_a_placeholder`.
