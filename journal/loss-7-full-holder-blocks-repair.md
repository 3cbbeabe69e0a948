# A full holder blocked the replacement of a retired one

**Found by** independent tests of storage and of the operator's tools, run by models.

**Symptom.** With one of three nodes full, a replaced disk never got the record or the inputs. The next replacement lost the inputs.

**Cause.** Any change of holders needed the inputs on a majority of the present ones. With one holder retired and one
full, that never held.

**Fix.** `InputReplicator::allows_holder_change` guards only what can lose a copy. Adding a holder, or dropping one that is
retired or has just denied the input, is always allowed. Another holder leaves once a majority has the input, or every
remaining holder that can store it does, and only if two copies will remain. Replies now list the missing inputs, and
count for 5 s.

**Not chosen.** Allowing any step while some holder has the inputs: a drain would then drop the last copy.

**Cost.** A drain waits while it would leave an input with one copy, for example because the other nodes are full.

**Tests.** `RecordMaintenanceTest.HolderWithoutTheInputDoesNotBlockTheRefillOfAReplacedDisk`.
`RegressionTest.InputsFollowTheRecordToNewHolders` still guards the other direction.
