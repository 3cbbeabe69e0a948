# The queue and the choice of a CPU class ignore `memory_gib`

**Found by** an independent test of the queue, of fleets and of models, run by a model.

**Symptom.** 32 runs that waited for a larger node kept a small one queued beside idle slots. A run that fitted only through a small `memory_gib` stayed queued
after a hold. A job with `memory_gib = 8` got the CPU class of 2 GiB machines, and waited beside an idle node of 16 GiB.

**Cause.** The queue gave `is_equipped` a copy of the problem without `model_memory_bytes`. The API had its own version of that function, without memory.

**Fix.** The index entry keeps the field, and the acting holder rewrites an entry that an earlier release stored without it. The API converts a member's status and
calls the placement's function (`can_accept_solve`), for the class and for the demand. It thus also omits full and leaving nodes.

**Rejected.** A separate type for the requirements. Index entries store a serialized `Problem`, so it would need a conversion of every stored entry. A test compares the two instead.

**Cost.** One register version at the upgrade for each unfinished run with `memory_gib`.

**Tests.** `IndexEntryTest`, `FleetDemandTest.ChosenCpuClassCanSolveTheJob`, `tests/cluster/test_blocked_runs.py`.
