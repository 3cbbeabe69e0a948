# promise-106: 512 machines are not measured, and plug-in nights exceed 8 h

**Found by** a reading of the journal, by a model.

**Symptom.** The last night on real machines had [269 of them](../night-overhead.md#the-night-with-compute-nodes), at 2d5f7679. Two scaled nights of unsplit plug-in runs correspond to
[8.3 h and at least 8.7 h](../secant-method.md), against a target of 8 h.

**Causes.** At most 500 machines were available. The last runs of those nights have a coarse solver of half the fine cost and a tolerance of 1e-4 or less, and the waits of their sweeps add up.

**Open,** without a test. The first needs a large cluster, and the second a faster method; neither has been tried since.
