# An interrupted recovery erased the only record of a run

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `cluster recover` stopped at its second node, whose disk was full. The documented repetition reported 6 to 8 of 9 complete runs as lost.

**Cause.** The nodes are rewritten in turn, and each kept only the records of which the new plan made it a holder.

**Fix.** A node also gets the merged record of every run that it had, and of every data set, whose ID a merge can change. A running node erases a record of which it is no holder.

**Rejected.** Preferring the former holders as the new ones. The first node to be rewritten may still be the only one with the latest slices, and be none.

**Test.** `test_repeated_recovery_keeps_every_record`.
