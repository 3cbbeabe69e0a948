# One failed write of a large state keeps a node full

**Found by** an independent test of the fixes for fleets and disk space, run by a model.

**Symptom.** Another program left 20 MiB for blobs while a run with states of 100 MiB computed. The node stayed `disk_full`, also after a hold, and a run with states of 1 KiB did not advance.

**Cause.** `WriteProbe` reported no space until it could write the size that had failed. Each attempt also took the space that is kept for metadata.

**Fix.** The probe writes at most the free space that statvfs shows for blobs. The failure of a larger write needs no other explanation.

Under a quota that statvfs does not show, the node still counted as full until the failed size fitted. After ENOSPC or EDQUOT, the probe now halves the size until a write succeeds, and reports that size.

**Cost.** The probe fills the quota for a moment, so it repeats the failed size only every 10 s. The reported space can be half of the real one.

**Test.** `WriteProbeTest`.
