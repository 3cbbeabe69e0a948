# The released states of a correct run of 0.5.0 could not be regenerated

**Found by** an independent review of the fixes of command models, run by a model.

**Symptom.** After the upgrade, `fetch --step`, `fetch --every` and `verify` of a thinned run with dated restart files failed with "the saved state files differ".

**Cause.** The fix of wrong-142 changed the states of stored problems, so one `problem_sha256` had two results.

**Fix.** A new problem has the model version `command-2`. One with `command` keeps an unwritten file only if the model's directory has it too, which is where 0.5.0 returned it to its initial version.

**Rejected.** The whole old rule for stored problems: `verify --serial` would confirm the wrong results of wrong-142.

**Cost.** The same job has another `problem_sha256` than in 0.5.0. The Python package of 0.5.0 does not recognize the new version, so its `fetch_files` refuses new runs. A stored run whose state has dropped a file of the model's directory still recomputes with an explicit error, even if the model ignored that file.

The rule for unwritten files and its check have since been replaced: see wrong-350.

**Test.** `LaunchTest`.
