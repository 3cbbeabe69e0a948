# The bytes of a NetCDF-4 copy depend on the length of a removed stamp

**Found by** an independent test of the fix of [wrong-180](wrong-180-library-versions.md), run by a model.

**Symptom.** The copies of 5 of 60 random files differed with the length of `history`, if their variables were added after the file was reopened. In 0.5.0, 4 did. The check of equal launches refused such a model.

**Cause.** NetCDF 4.9.0 tracks no creation order for the attributes of such a variable. HDF5 then reports their positions in the header as that order, and those depend on the file's free space.

**Fix.** The attributes of an object that tracks no order are sorted by name. Stored runs keep the library's copy, and so their bytes.

**Test.** `test_stamps_do_not_reorder_the_attributes_of_appended_variables`.
