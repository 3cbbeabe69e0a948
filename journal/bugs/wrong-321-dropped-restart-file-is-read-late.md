# A model missed a dropped restart file some slices later

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** A model that writes `restart_2001` in a year's first step, and reads `restart_2000`, if present, in its last, completed with 48 instead of 88.

**Cause.** The state dropped the file by a guess from names, and only the next slice, which did not read it yet, was compared.

**Fix.** That of wrong-320. A file that is dropped because its name has the launch's first step now counts too, since that is a guess as well.

**Cost.** See wrong-320. A model that names its restart after its step, without a placeholder in `state.write`, now has both comparisons.

The rule for unwritten files and its check have since been replaced: see wrong-350.

**Test.** `tests/models/test_unwritten_restart_files.py`.
