# `run` replaces a subset of a result

**Found by** an independent test of the clients' fixes, run by a model. It was a regression of loss-506's fix.

**Cause.** That fix replaced the test for the variable `error_bound` by one for foreign variables, which a subset without a history passes.

**Fix.** Both tests apply.

**Test.** `test_derived_name_replaces_no_subset_of_a_result` in `tests/cli/test_kept_results.py`.
