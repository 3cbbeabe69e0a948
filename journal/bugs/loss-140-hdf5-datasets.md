# The canonical copy deleted datasets and attributes of an HDF5 output

**Found by** an independent test of command models, run by a model.

**Symptom.** A complex dataset was missing from all 8 snapshots. A `long double` crashed the client.

**Cause.** `_IsNetcdf4` is 1 for any file with a dimension scale, and NetCDF hides what it cannot represent.

**Fix.** `list_netcdf_objects` decides with HDF5's own calls, before NetCDF opens the file. It needs an attribute that only NetCDF writes, a tree of hard links, and atomic types and NetCDF's shapes throughout.
The copy replaces the file only if it lists every object of the source, apart from the stamps.

**Cost.** An HDF5 file with scales that NetCDF has not written is now raw, as documented. It keeps HDF5's own times, so it must be written without them. A stored slice with such a file is recomputed with other bytes, which is an explicit error.

**Test.** `CanonicalFileTest.LeavesAFileUnchangedWhoseCopyWouldLackAnObject`.
