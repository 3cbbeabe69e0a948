# A selector deletes more than it names

**Found by** an independent test of the queue, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| `delete --ensemble study --state complete` deleted an earlier night's ensemble. | The name's ambiguity was checked after the other filters. | The name is resolved to one ID first, among the ensembles of `--owner`. Python's `Ensemble.delete` keeps to the ensemble's owner too. |
| `delete '[]' --owner ana` deleted all her runs. | CLI11 expands an operand in brackets to its elements. | Every list of operands refuses such an operand. |
| `get_ensemble("").delete()` deleted the only ensemble. | An empty filter matches everything. | An empty name is refused, as is an empty `owner` in a list. |
| `--name '[ÅØ]*'` also selected `Ægir`. | `fnmatch` compares bytes in the C locale. | `matches_glob` compares code points. |

**Rejected.** CLI11 2.1 has one switch for the expansion and for accepting several operands, so the expansion cannot be turned off. `fnmatch` under a UTF-8 locale
would depend on the locales of each node's host.

**Cost.** A job file whose whole name is in brackets needs `./`. The runs without an owner can no longer be selected as such.

**Test.** `tests/runs/test_run_selection.py`, and `GlobTest`, which compares 50,000 ASCII cases with `fnmatch`.
