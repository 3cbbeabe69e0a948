# promise-17: a fault of one model shrank the gangs of other models

**Found by** an independent test of the core, run by a model.

**Symptom.** With nodes of 1, 1 and 8 slots and a plug-in that aborts on the large one, an urgent `ocean-heat` gang had 2 slots.

**Cause.** One count of usable slots served all models, and it omitted each node with a model fault.

**Fix.** The count includes those nodes, and only the faulty model's runs exclude them, by the pools of [hang-17](hang-17-unusable-slots.md).

**Cost.** The allocation follows a fault only once the run's leader has published its demand again.

**Test.** `test_fault_of_one_model_does_not_shrink_gangs_of_another` in `tests/runs/test_slot_pools.py`.
