# The end of a repair was reported while an input was in one failure domain

**Found by** an independent test of the core, run by a model.

**Symptom.** Six nodes were in three failure domains. The disks of one domain after another were replaced, each after the documented end of the repair.
That came after 3 s, although copying took 19 s, and 5 to 7 of 12 inputs of 120 MB were lost.

**Cause.** `degraded_input_count` counted holders, and a record can have two in one domain.

**Fix.** It counts failure domains, and only holders that have answered: a test of the first fix lost the input in 6 of 12 trials, after a pause of one holder.
The rules that copy and release inputs are unchanged.

**Cost.** An input stays degraded while only one domain has space for it. If some holders lack it, a status can also count it before the others have answered.

**Test.** `RepairTest.InputInOneFailureDomainIsDegraded`.
