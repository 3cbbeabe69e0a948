# A model that rewrites many attributes of its restart file stalls

**Found by** an independent test of the fix of [wrong-180](wrong-180-library-versions.md), run by a model. It was never released.

**Symptom.** Replacing 300 attributes of a copy took 4.9 s, and 1,000 over 45 s, instead of 0.03 s.

**Cause.** The encoder put any number of attributes and links into the object's header, which HDF5 rearranges after each change.

**Fix.** More than 8 go into a fractal heap, as in the library. Replacing 2,000 now takes 0.05 s.

**Cost.** About 1.2 KB for each such heap. The copies of `command-3` have other bytes than before this fix.

**Test.** `test_many_attributes_and_variables_are_stored_outside_the_header`.
