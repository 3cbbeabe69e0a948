# A short pause during a repair leaves old runs with two holders

**Found by** an independent test of records, run by a model.

**Symptom.** A node with a new disk was suspected for 2 s during its repair. Up to 1,891 of 2,500 ended runs then had two holders for good, and were unavailable after one more failure.

**Cause.** A suspected node is no candidate, so the retired holder was dropped and the record unloaded. The hash that has unloaded records checked again listed its fields by hand, and lacked the suspicion, as it had lacked two others (loss-38).

**Fix.** `hash_storage_view` covers the whole roster entry except listed transient fields, and serves the data sets too. A record that is unloaded while a suspicion is pending is checked again at the next change of the view.

**Rejected.** Hashing the suspicion. Each false alarm would have loaded every record twice.

**Test.** `RecordMaintenanceTest.UnloadedRecordsGetANewDiskThatWasSuspectedDuringTheRepair`.
