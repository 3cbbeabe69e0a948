# A run that 0.5.0 had begun lost a restart file after the upgrade

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** A model without outputs writes `restart_ice` once. After the upgrade, its run, or the retry, completed with 30 instead of 60.

**Cause.** The states of a stored problem drop unwritten files, and a stored run without outputs has no checked scope, so no later slice was checked.

**Fix.** The first slice of such a run that leaves a restart file unwritten begins the evidence. It is compared with one launch, and the rule of wrong-320 applies.

**Cost.** See wrong-320. The run is refused, and must be submitted again. A file that 0.5.0 itself dropped before the upgrade leaves no sign: only `verify --serial` can find it.

The rule for unwritten files and its check have since been replaced: see wrong-350.

**Test.** `CommandSolverTest`. The upgrade and the retry were also run with the programs of 0.5.0.
