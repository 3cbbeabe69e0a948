# A model read the wrong one of its kept restart files, from the tenth on

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** A model that writes `restart_1` to `restart_12`, and opens the last match, completed with 120 instead of 144.

**Cause.** Only the first restart after a kept file was compared with one launch. The model's choice became wrong later.

**Fix.** Once any state of a run has kept or dropped a file that its launch did not write, the last slice compares the final state with one launch of all steps (`check_final_state`), and a difference fails the run.

**Rejected.** Another guess from names: none says when a model reads a file.

**Cost.** Such a run takes twice the work and time, and `TMPDIR` holds all outputs of that launch. A placeholder in `state.write` avoids it. This job, which 0.5.0 solved, is refused.
The refusal comes at the end, after wrong slices may have been reported. Outputs are not part of this comparison.

The rule for unwritten files and its check have since been replaced: see wrong-350.

**Test.** `tests/models/test_unwritten_restart_files.py`.
