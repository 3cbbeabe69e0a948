# Outputs that depended on a dropped restart file were wrong

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** A model that reads the previous year's restart file only for an output completed with 48 instead of 23.

**Cause.** The state dropped files by guesses from their names (wrong-142, wrong-250), and the launch that checked those guesses (wrong-321) compared no outputs. Each of three rules had mended the previous one's guess.

**Fix.** No name decides any more. A start file stays in the state until the command removes it or no rule gives its `read` name, so a chain of launches equals the same launches in one directory.
The two name rules and the launch of the whole run are deleted.

One directory can still be wrong, if the model opens an old restart by mistake (wrong-250, wrong-320). So a slice whose start state has carried files under new names is solved again without them. Equal files show that they did not matter.
Otherwise the slice is compared with one launch before it is reported. Names without their numbers only limit how often that happens, and change no byte.

A problem of 0.5.0 has exactly that release's states, so all its bytes can be recomputed. Its last slice repeats the run with and without the unwritten files, and compares the first slice that differs, state and outputs, with one launch.
That also finds a file which 0.5.0 dropped before the upgrade.

**Rejected.**

- Comparing the outputs of the whole run's launch too: it mends neither continuations (wrong-351) nor models with a longest launch (promise-352).
- Watching which files a launch opens: a model that only lists them depends on them too.
- Dropping files once a test shows that the model is right without them: it may need one later, and a state's bytes would depend on the test.

**Cost.**

- With a wildcard over a restart's time, the state grows until the limit of 16 GiB, and each slice takes twice as long. A placeholder, or a `read` of one name, avoids both. The MITgcm and ROMS recipes carry nothing.
- A model that opens the first match of such a wildcard, which 0.5.0 solved, is refused, and the error names the placeholder. It is wrong in one directory too.
- A problem of 0.5.0 with such a wildcard takes one or two more passes in its last slice, and its wrong slices are reported before that. Its continuation lacks what it has dropped, and cannot know.

**Test.** `tests/models/test_unwritten_restart_files.py`, which compares chains of runs of random models with one directory, and `CommandSolverTest`.
