# After the upgrade, a command run with unsaved slices failed as nondeterministic

**Found by** a reading of wrong-324's fix, and shown by an independent test, both run by models. It was never released.

**Symptom.** One node of 0.5.0 was paused during 8 runs, and all were then killed and upgraded. Four to six runs failed with `nondeterministic_model`.

**Cause.** A slice that 0.5.0 had sent or reported was solved again, and compared byte for byte. Its message now has the split check's evidence, and its certificate counted the work of a later check.

**Fix.** A slice log compares messages and results without that evidence. A run of `model_version` `command` does not count the work of later checks. The first change alone left 5 and 8 of 8 runs failing. With both, 24 of 24 completed in three trials.

The first slice likewise counts only the launches that the check of 0.5.0 had.

**Cost.** W of such a run omits the added checks.

**Test.** `EvidenceOfTheSplitCheckDoesNotConflict`. `CommandSolverTest` has the count of the work, for the first slice and the last.
