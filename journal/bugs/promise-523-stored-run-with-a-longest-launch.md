# A right run of 0.5.0 failed if it could not launch two slices

**Found by** an independent review of the fix of wrong-350, run by a model. It was never released.

**Symptom.** A model that opens the first match of `restart_*`, and refuses two slices at once, failed in its last slice after the upgrade.

**Cause.** Its slices differ with the carried files, and only one launch of two slices could say which result is right.

**Fix.** If that launch fails, the stored result stands if the model fails with the carried files, or if one of them displaces a newer file (wrong-520).

**Cost.** Otherwise the run still fails with that launch's error, since it may be wrong.

**Test.** The two tests of `CommandSolverTest` with short launches.
