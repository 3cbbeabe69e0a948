# A perturbed member starts from the state of another CPU class

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** One job with a stated `cpu_class` and seed ended at 0.695 or 0.204, by the class of the node that the client reached.

**Cause.** The client took the unperturbed state from the plan of any node, or computed it itself.

**Fix.** A node of another class omits that state from its description. The client asks the storage nodes of the class first, and otherwise computes it only if it has the class itself.

**Rejected.** The same rule for a job that states no class. That job is promised no particular bits, and it would have been refused wherever the storage nodes differ from the compute nodes.

**Cost.** The ensemble is refused if it states a class that neither a storage node nor the client has.

**Test.** `test_perturbation_starts_from_the_state_of_the_stated_class`.
