# After a return to 0.5.0, an unfinished run is not delivered

**Found by** an independent test of the delivery's fixes, run by a model.

**Symptom.** A backup is restored with the programs of 0.5.0, after 0.6.0 has delivered a part of a run. That run stays `retrying`, with "belongs to another run".

**Cause.** [loss-130's fix](loss-130-restore-truncates-a-delivered-result.md) adds the prefix to the claim, which 0.5.0 compares byte for byte.

**Kept, as a cost.** With the prefix in another object, 0.5.0 would accept the claim and shorten the result, which is the loss that was fixed. The error is explicit, and its advice works: once the data set is moved, the run is delivered anew.
The changelog says so. There is no test, since it needs the earlier programs.

**It can only be changed in 0.5.0.** The refusal is a comparison in that release's program. This release can only choose the claim's bytes: with those of 0.5.0, that release replaces the metadata by its shorter prefix, and with any others it refuses.
