# A machine whose disk is too small for a run never leaves

**Found by** an independent test of the operator's procedures, run by a model.

**Symptom.** A fleet's only machine could not unpack a bundle, and repeated the task without end. The demand stayed 1, so no other machine came.

**Cause.** The idle timeout counted the slot time of those tasks as work.

**Fix.** After three local failures of a run without a success, its tasks are idle time until one lasts twice as long as the longest of them.

**Rejected.** Adding such a node's slots to the demand: if all machines are too small, the fleet would grow without a bound.

**Test.** `test_machine_that_cannot_unpack_its_only_bundle_leaves`.
