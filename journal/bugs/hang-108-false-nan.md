# A finite variable with two unlimited dimensions was reported as NaN

**Found by** an independent test of suspected bugs, run by a model.

**Symptom.** A valid restart failed the run on every node.

**Cause.** NetCDF 4.9.0 converts a buffer that it has not filled for a variable that is shorter than its dimensions.

**Fix.** `read_numbers` reads the stored type into a zeroed buffer, and converts it itself.

**Cost.** None.

**Test.** `StateValidationTest.AcceptsAVariableThatIsShorterThanItsTwoUnlimitedDimensions`.
