# A hard link or `chmod` counted as writing a file

**Found by** an independent test of upgrades, run by a model. It was never released.

**Symptom.** A model that does `ln restart_$1 fort.10` was refused, "only one has the file restart_2". `chmod u+w out_*` made a leftover file an output of every slice.

**Cause.** The fix of wrong-142 took any new change time for a write.

**Fix.** Such a restart file is carried (loss-444). A staged file that an output pattern matches gets a fraction of a second that no other has, and is unchanged while it keeps that, its inode and its size.

**Rejected.** Comparing the content: an output that `cp -p` writes over an equal leftover would be dropped.

**Cost.** On a file system with whole seconds, such a leftover still becomes an output.

**Test.** `test_link_or_change_of_mode_writes_no_file`.
