# A released state from which 0.5.0 had dropped an attribute could not be regenerated

**Found by** an independent review of the fix of loss-444, run by a model. It was never released.

**Symptom.** `fetch --step` failed with "the saved state files differ" if the NetCDF-4 restart had an attribute that NetCDF hides, such as h5py's boolean.

**Cause.** A stored problem got the copy of 0.5.0 only if it was complete.

**Fix.** The repetition of a saved slice makes that copy even if it is incomplete, and the saved digests decide. If they differ, a client tries the complete file, and a node's replay does. New slices and `verify` keep every object, so `verify` still reports the loss.

**Cost.** A slice that was saved after the upgrade with such a file takes two launches to regenerate.

**Test.** `CanonicalFileTest.ConvertsTheHdf5OfAStoredProblemOnlyIfNothingIsLost`. The fetch was also run with the programs of 0.5.0.
