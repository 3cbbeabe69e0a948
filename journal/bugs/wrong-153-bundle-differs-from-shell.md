# A bundle has another program, package or directory than plain execution

**Found by** an independent test of plug-in models, run by a model.

**Symptom.** `programs` bundled an older program from beside an earlier one. An unused script made the model import from `~/.local` instead of its virtual environment. An installed package
replaced the local one of `python_packages`. A linked directory had 1 of 3 files. Each run completed with another value.

**Cause.** The search began with the directories that were already added. All interpreters shared one `PYTHONPATH`. Only `import` statements were looked up locally. A link was kept
if its target had any entry in the layer.

**Fix.** `ProgramPath` resolves each name on the user's `PATH`, and orders the model's so that no directory hides a selected program. Several interpreters find the user site through
`PYTHONUSERBASE`, which each applies by its own rules, and a remaining conflict is refused. A local module is bundled if anything imports or declares it, or if it hides an installed one,
which also covers undeclared dynamic imports. A kept link's target is added whole.

**Rejected.** Sorting the model's `PATH` as the user's, and `PYTHONUSERBASE` for a single interpreter: both would have changed the digests of bundles that were right. Copying a partly bundled
target, which is a cycle for a link to the model's own directory.

**Cost.** A script with `#!/usr/bin/env python3` gets the interpreter on `PATH`, as in a shell, and no longer that of `PARAREAL_PYTHON`.

**Test.** `tests/models/test_plain_execution.py` compares seeded layouts with the interpreter run directly.
