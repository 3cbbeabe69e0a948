# hang-9: a model's log text was compared as a result

**Found by.** An independent test of gangs and workers, run by a model.

**Symptom.** A pause of one node failed a repeatable run with `nondeterministic_model`.

**Cause.** A failed solve's text ends with the model's output, timestamps included, and `SliceLog` compared serialized
results.

**Fix.** Two failures of one task are equal, whatever their text. A failure still conflicts with a success. No message
between slices and no certificate has that text.

**Cost.** None.

**Test.** `SliceLogTest.FailuresWithDifferentModelOutputDoNotConflict`.
