# test-108: delivery, bundles and input parts are not simulated

**Found by** a review of the tests, made by a model.

**Cause.** The simulator runs `src/protocol`. Deliveries, the unpacking of bundles and a task's reads of input parts belong to the daemon and its workers.

**Change.** `RunDeliveryTest` runs the delivery against a store in memory. It pauses or fails a writer at each request, and `NoHistoryOfWritersLowersThePrefix`
draws seeded histories of writers whose status can go back.

**Remains.** Only tests of real processes combine these parts with the protocol's faults. Simulating them was not attempted.
