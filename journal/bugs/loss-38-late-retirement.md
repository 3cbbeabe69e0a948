# Ended runs were not repaired after a disk's replacement

**Found by** simulator seed 900022963 at 2d5f7679.

**Symptom.** A node returned with an empty disk. For 900 s it got neither of two ended runs back, and no node sent a message about them. Nothing was lost, but each such run
had one holder less until a client read it or a storage node changed again.

**Cause.** A node revisits its unloaded records when a hash of the storage nodes' state changes. That hash omitted the retired disks. A new disk's entry can supersede the old one
by its disk ID alone, and the retirement then follows in a later rumor, here after 0.3 s. The records were visited in between, when the old disk could still return.

**Fix.** The hash includes each member's number of retired disks. **Test:** `UnloadedRecordIsRepairedIfARetirementFollowsTheNewDisk`, which delays that rumor.
